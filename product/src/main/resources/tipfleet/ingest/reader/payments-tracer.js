// A tracer for debug_traceTransaction. It gives what CallTrace reads of callTracer's result, but no call's input or
// output. The calls that stood come in one flat list, in order.
//
// The hooks of anvil and reth never say that a CREATE failed, and show a SELFDESTRUCT as a repeat of the call that
// runs it. So both are read from the steps, which every client gives alike.
({
  calls: [],
  open: [],
  lastCreate: -1,
  destructing: false,

  step: function (log, db) {
    if (this.lastCreate >= 0) {
      // The creator's next step finds the new address on its stack, or zero.
      if (log.stack.peek(0).toString(16) === "0") {
        this.calls.length = this.lastCreate;
      }
      this.lastCreate = -1;
    }
    if (log.op.toNumber() === 0xff && log.stack.length() > 0) {
      var contract = log.contract.getAddress();
      this.calls.push({
        type: "SELFDESTRUCT",
        from: toHex(contract),
        to: "0x" + ("0000000000000000000000000000000000000000" + log.stack.peek(0).toString(16)).slice(-40),
        value: "0x" + db.getBalance(contract).toString(16),
        certain: true,
      });
      this.destructing = true;
    }
  },

  enter: function (frame) {
    var type = this.destructing ? "SELFDESTRUCT" : frame.getType();
    var creates = type === "CREATE" || type === "CREATE2";
    this.open.push({ start: this.calls.length, creates: creates });
    if (creates || type === "CALL") {
      this.calls.push({
        type: type,
        from: toHex(frame.getFrom()),
        to: toHex(frame.getTo()),
        value: "0x" + frame.getValue().toString(16),
      });
    }
  },

  exit: function (result) {
    var frame = this.open.pop();
    this.destructing = false;
    if (frame.creates) {
      this.lastCreate = frame.start;
    } else if (result.getError()) {
      this.calls.length = frame.start;
    }
  },

  fault: function () {},

  result: function (context) {
    return { from: toHex(context.from), error: context.error || null, calls: this.calls };
  },
})
