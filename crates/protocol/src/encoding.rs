//! The versioned binary encoding of everything that is stored or sent.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// The first byte of every encoded value.
pub const FORMAT_VERSION: u8 = 1;

/// Why bytes are not the encoding of a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("ENC-2: the encoding is empty")]
    Empty,
    #[error("ENC-2: format_version={format_version} is not supported; expected {FORMAT_VERSION}")]
    UnsupportedVersion { format_version: u8 },
    #[error("ENC-2: malformed encoding: {cause}")]
    Malformed { cause: String },
}

/// Encodes `value` as a version byte followed by Borsh.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(&(FORMAT_VERSION, value)).expect("writing to a Vec cannot fail")
}

/// Rule ENC-2: a value has one encoding; an unknown version and trailing bytes are rejected.
///
/// Memory use is proportional to `bytes.len()`, which the transport must limit.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Empty),
        Some((&FORMAT_VERSION, payload)) => {
            borsh::from_slice(payload).map_err(|error| DecodeError::Malformed {
                cause: error.to_string(),
            })
        }
        Some((&format_version, _)) => Err(DecodeError::UnsupportedVersion { format_version }),
    }
}

/// Returns the length of `encode(value)` without allocating it.
pub fn get_encoded_size<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    1 + borsh::object_length(value).expect("an in-memory value has a length")
}

pub(crate) fn build_invalid_data_error(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Writes an optional last field, so that a value without it has the encoding from before the field
/// was added. Only a value that no other value contains can have one.
pub fn serialize_trailing<T: BorshSerialize>(
    field: &Option<T>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    field.iter().try_for_each(|value| value.serialize(writer))
}

/// Reads the field of [`serialize_trailing`].
pub fn deserialize_trailing<T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Option<T>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    (!bytes.is_empty())
        .then(|| borsh::from_slice(&bytes))
        .transpose()
}
