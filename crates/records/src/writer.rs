//! Writes the fields of a record in one of three encodings.

use std::io::Write;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Json,
    MessagePack,
    Protobuf,
}

/// Writes one object, which has at most 15 fields.
pub struct RecordWriter<'o> {
    encoding: Encoding,
    schema: u8,
    out: &'o mut Vec<u8>,
    fields: u8,
}

const PROTOBUF_VARINT: u8 = 0;
const PROTOBUF_BYTES: u8 = 2;

impl<'o> RecordWriter<'o> {
    pub fn new(encoding: Encoding, schema: u8, out: &'o mut Vec<u8>) -> Self {
        Self { encoding, schema, out, fields: 0 }
    }

    pub fn write_record(mut self, write_fields: impl FnOnce(&mut Self)) {
        let start = self.out.len();
        match self.encoding {
            Encoding::Json => self.out.push(b'{'),
            Encoding::MessagePack => self.out.push(0x80),
            Encoding::Protobuf => {}
        }
        write_fields(&mut self);
        match self.encoding {
            Encoding::Json => self.out.push(b'}'),
            Encoding::MessagePack => self.out[start] += self.fields,
            Encoding::Protobuf => {}
        }
    }

    pub fn text(&mut self, name: &str, text: &str) {
        self.begin_field(name, PROTOBUF_BYTES);
        self.write_text(text.bytes());
    }

    pub fn number(&mut self, name: &str, number: u64) {
        self.begin_field(name, PROTOBUF_VARINT);
        match (self.encoding, number) {
            (Encoding::Json, _) => write!(self.out, "{number}").expect("a vector takes any bytes"),
            (Encoding::MessagePack, ..0x80) => self.out.push(number as u8),
            (Encoding::MessagePack, ..0x1_0000) => {
                self.out.extend([0xcd].into_iter().chain((number as u16).to_be_bytes()));
            }
            (Encoding::MessagePack, _) => {
                self.out.extend([0xcf].into_iter().chain(number.to_be_bytes()));
            }
            (Encoding::Protobuf, _) => {
                let mut rest = number;
                while rest >= 0x80 {
                    self.out.push(rest as u8 | 0x80);
                    rest >>= 7;
                }
                self.out.push(rest as u8);
            }
        }
    }

    pub fn flag(&mut self, name: &str, flag: bool) {
        self.begin_field(name, PROTOBUF_VARINT);
        match self.encoding {
            Encoding::Json => self.out.extend(if flag { "true" } else { "false" }.bytes()),
            Encoding::MessagePack => self.out.push(0xc2 + u8::from(flag)),
            Encoding::Protobuf => self.out.push(flag.into()),
        }
    }

    pub fn object(&mut self, name: &str, write_fields: impl FnOnce(&mut RecordWriter<'_>)) {
        self.begin_field(name, PROTOBUF_BYTES);
        self.write_object(write_fields);
    }

    /// A list of at most 15 objects.
    pub fn list(
        &mut self,
        name: &str,
        count: u8,
        mut write_fields: impl FnMut(&mut RecordWriter<'_>),
    ) {
        self.begin_field(name, PROTOBUF_BYTES);
        let (opening, separator, closing) = match self.encoding {
            Encoding::Json => (Some(b'['), Some(b','), Some(b']')),
            Encoding::MessagePack => (Some(0x90 + count), None, None),
            Encoding::Protobuf => (None, self.out.last().copied(), None),
        };
        for index in 0..count {
            self.out.extend(if index == 0 { opening } else { separator });
            self.write_object(&mut write_fields);
        }
        self.out.extend(closing);
    }

    /// In protobuf, an object within another is shorter than 128 bytes.
    fn write_object(&mut self, write_fields: impl FnOnce(&mut RecordWriter<'_>)) {
        let start = self.out.len();
        RecordWriter::new(self.encoding, self.schema, self.out).write_record(write_fields);
        if self.encoding == Encoding::Protobuf {
            self.out.insert(start, (self.out.len() - start) as u8);
        }
    }

    fn begin_field(&mut self, name: &str, protobuf_type: u8) {
        self.fields += 1;
        let schema = self.schema;
        let renamed = name.bytes().map(|letter| {
            let first = if letter.is_ascii_uppercase() { b'A' } else { b'a' };
            first + (letter - first + schema % 26) % 26
        });
        match self.encoding {
            Encoding::Json => {
                self.out.extend((self.fields > 1).then_some(b','));
                self.write_text(renamed);
                self.out.push(b':');
            }
            Encoding::MessagePack => self.write_text(renamed),
            Encoding::Protobuf => self.out.push(self.fields << 3 | protobuf_type),
        }
    }

    /// The text is shorter than 128 bytes, and needs no escaping.
    fn write_text(&mut self, text: impl ExactSizeIterator<Item = u8>) {
        let length = text.len() as u8;
        match (self.encoding, length) {
            (Encoding::Json, _) => self.out.push(b'"'),
            (Encoding::MessagePack, ..32) => self.out.push(0xa0 + length),
            (Encoding::MessagePack, _) => self.out.extend([0xd9, length]),
            (Encoding::Protobuf, _) => self.out.push(length),
        }
        self.out.extend(text.chain((self.encoding == Encoding::Json).then_some(b'"')));
    }
}
