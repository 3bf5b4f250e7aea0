package tipfleet.storage.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * An S3 server's answer: a listing or an error.
 *
 * @param fields the text of the last element of each name
 * @param contents the objects that it lists
 */
record S3Xml(Map<String, String> fields, List<StoredObject> contents) {
    static S3Xml parse(byte[] xml) throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        S3Xml parsed = new S3Xml(new HashMap<>(), new ArrayList<>());
        StringBuilder text = new StringBuilder();
        try {
            for (XMLStreamReader in = factory.createXMLStreamReader(new ByteArrayInputStream(xml)); in.hasNext(); ) {
                switch (in.next()) {
                    case XMLStreamConstants.START_ELEMENT -> text.setLength(0);
                    case XMLStreamConstants.CHARACTERS -> text.append(in.getText());
                    case XMLStreamConstants.END_ELEMENT -> parsed.ended(in.getLocalName(), text.toString());
                    default -> {}
                }
            }
            return parsed;
        } catch (XMLStreamException | NumberFormatException | DateTimeParseException e) {
            throw new IOException("the answer is not S3's XML", e);
        }
    }

    /** Empty if there is no such element. */
    String field(String name) {
        return fields.getOrDefault(name, "");
    }

    private void ended(String element, String text) {
        if (element.equals("Contents")) {
            contents.add(new StoredObject(
                    field("Key"), Long.parseLong(field("Size")), Instant.parse(field("LastModified"))));
        } else {
            fields.put(element, text);
        }
    }
}
