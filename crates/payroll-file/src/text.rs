//! Turns the bytes of a text file into UTF-8 whose lines end with a line feed.

use std::io::{self, BufRead, Read};

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Decoder, DecoderResult, Encoding};

use crate::{MAX_FILE_SIZE, error::PayrollFileError};

pub(crate) const DELIMITERS: [char; 3] = [',', ';', '\t'];
/// The most bytes that are decoded at once.
const CHUNK_SIZE: usize = 64 << 10;

/// The encoding of a text file.
#[derive(Clone, Copy)]
pub(crate) struct TextEncoding {
    pub encoding: &'static Encoding,
    /// Whether the bytes are also valid text in other encodings.
    pub is_guessed: bool,
}

impl TextEncoding {
    /// Returns the encoding of the byte order mark, or else the `named` one, or else the one that the
    /// first [`MAX_FILE_SIZE`] bytes of `source` suggest.
    pub fn detect(mut source: impl BufRead, named: Option<&'static Encoding>) -> io::Result<Self> {
        let marked = Encoding::for_bom(source.fill_buf()?).map(|(encoding, _)| encoding);
        if let Some(encoding) = marked.or(named) {
            return Ok(Self {
                encoding,
                is_guessed: false,
            });
        }
        let (mut detector, mut size) = (EncodingDetector::new(Iso2022JpDetection::Deny), 0);
        while size <= MAX_FILE_SIZE {
            let chunk = source.fill_buf()?;
            let length = chunk.len();
            detector.feed(chunk, length == 0);
            if length == 0 {
                break;
            }
            source.consume(length);
            size += length;
        }
        let encoding = detector.guess(None, Utf8Detection::Allow);
        Ok(Self {
            encoding,
            is_guessed: encoding != encoding_rs::UTF_8,
        })
    }

    pub fn decode<R: BufRead>(self, source: R) -> TextReader<R> {
        TextReader {
            source,
            decoder: Some(self.encoding.new_decoder_with_bom_removal()),
            text: io::Cursor::default(),
            follows_carriage_return: false,
        }
    }
}

/// Its error for invalid text holds a [`PayrollFileError`].
pub(crate) struct TextReader<R> {
    source: R,
    /// `None` after the end of `source`.
    decoder: Option<Decoder>,
    text: io::Cursor<String>,
    follows_carriage_return: bool,
}

impl<R: BufRead> Read for TextReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.text.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let chunk = self.source.fill_buf()?;
            let (mut text, is_last) = (String::with_capacity(CHUNK_SIZE), chunk.is_empty());
            let (result, length) =
                decoder.decode_to_string_without_replacement(chunk, &mut text, is_last);
            if let DecoderResult::Malformed(..) = result {
                let encoding = decoder.encoding().name();
                return Err(io::Error::other(PayrollFileError::InvalidText { encoding }));
            }
            self.source.consume(length);
            self.decoder.take_if(|_| is_last);
            if !text.is_empty() {
                let start = usize::from(self.follows_carriage_return && text.starts_with('\n'));
                self.follows_carriage_return = text.ends_with('\r');
                self.text =
                    io::Cursor::new(text[start..].replace("\r\n", "\n").replace('\r', "\n"));
            }
        }
        self.text.read(buffer)
    }
}

pub(crate) fn create_csv_reader<R: Read>(text: R, delimiter: char) -> csv::Reader<R> {
    csv::ReaderBuilder::new()
        .delimiter(delimiter as u8)
        .has_headers(false)
        .flexible(true)
        .from_reader(text)
}
