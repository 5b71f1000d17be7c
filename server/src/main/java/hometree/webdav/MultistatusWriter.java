package hometree.webdav;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.tree.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Streams a 207 response, in constant memory whatever the number of resources. */
final class MultistatusWriter {
  private static final String PREFIX = "D";
  private static final int CHUNK_CHARACTERS = 32 * 1024;

  /** Collects StAX's many small writes without the lock that the JDK's writers take for each. */
  private static final class TextBuffer extends Writer {
    private final StringBuilder text = new StringBuilder();

    @Override
    public void write(int character) {
      text.append((char) character);
    }

    @Override
    public void write(String string, int offset, int length) {
      text.append(string, offset, offset + length);
    }

    @Override
    public void write(char[] characters, int offset, int length) {
      text.append(characters, offset, length);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }

  private final OutputStream output;
  private final PropertyRequest request;
  private final TextBuffer buffer = new TextBuffer();
  private final XMLStreamWriter xml;

  MultistatusWriter(OutputStream output, PropertyRequest request) throws XMLStreamException {
    this.output = output;
    this.request = request;
    xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(buffer);
    xml.writeStartDocument("utf-8", "1.0");
    startElement("multistatus");
    xml.writeNamespace(PREFIX, Property.NAMESPACE);
  }

  /** Writes {@code entry}, whose percent-encoded path without a trailing slash is {@code href}. */
  void writeResource(String href, Entry entry) throws XMLStreamException, IOException {
    startElement("response");
    writeTextElement("href", entry.isDirectory() ? href + "/" : href);
    List<QName> missingNames = new ArrayList<>(request.unknownNames());
    startPropstat();
    for (Property property : request.properties()) {
      if (property.isDefinedFor(entry)) {
        writeProperty(property, entry);
      } else if (request.form() == PropertyRequest.Form.PROP) {
        missingNames.add(new QName(Property.NAMESPACE, property.getLocalName()));
      }
    }
    endPropstat("HTTP/1.1 200 OK");
    if (!missingNames.isEmpty()) {
      startPropstat();
      for (QName name : missingNames) {
        xml.writeEmptyElement(name.getLocalPart());
        xml.writeAttribute("xmlns", name.getNamespaceURI());
      }
      endPropstat("HTTP/1.1 404 Not Found");
    }
    xml.writeEndElement();
    if (buffer.text.length() >= CHUNK_CHARACTERS) {
      sendChunk();
    }
  }

  void finishDocument() throws XMLStreamException, IOException {
    xml.writeEndDocument();
    sendChunk();
  }

  private void writeProperty(Property property, Entry entry) throws XMLStreamException {
    if (request.form() == PropertyRequest.Form.PROPNAME) {
      writeTextElement(property.getLocalName(), "");
    } else if (property == Property.RESOURCETYPE && entry.isDirectory()) {
      startElement(property.getLocalName());
      xml.writeEmptyElement(PREFIX, "collection", Property.NAMESPACE);
      xml.writeEndElement();
    } else {
      writeTextElement(property.getLocalName(), property.formatText(entry));
    }
  }

  private void startPropstat() throws XMLStreamException {
    startElement("propstat");
    startElement("prop");
  }

  private void endPropstat(String status) throws XMLStreamException {
    xml.writeEndElement();
    writeTextElement("status", status);
    xml.writeEndElement();
  }

  private void writeTextElement(String name, String text) throws XMLStreamException {
    startElement(name);
    xml.writeCharacters(text);
    xml.writeEndElement();
  }

  private void startElement(String name) throws XMLStreamException {
    xml.writeStartElement(PREFIX, name, Property.NAMESPACE);
  }

  private void sendChunk() throws XMLStreamException, IOException {
    xml.flush();
    output.write(buffer.text.toString().getBytes(UTF_8));
    buffer.text.setLength(0);
  }
}
