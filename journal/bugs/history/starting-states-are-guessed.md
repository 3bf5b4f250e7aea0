# Exports and imports guess where a state begins (open)

Found by a model that tried to break the fixes to imports. No fix has been tried.

| How it shows | Cause |
| --- | --- |
| After `export --chain` and `import`, an account that a starting state had dropped has its balance back, at the tip. | `ExportMarks` leaves the mark out unless a payment shows the state. |
| The exports of two successive fleets, imported together, do the same. | No export marks its first block. |
| A repeat with corrected marks ends with 0, and changes nothing. | `PastImport.extended` compares only the first state. |
| After two overlapping imports, a repeat or a third is refused for other content. | The unmarked state was forgotten. |

All four come from guessing, which was kept so that `publish` and the binary form still take most exports. The simpler rule is that an export marks every state, and an import forgets none.

**Test.** `StartingStatesTest.anExportMarksEveryStateThoughNoPaymentShowsIt` is expected to fail, for the first two.
