//! The errors and values that JavaScript receives.

use serde::Serialize;
use shardnote_protocol::{
    address::AddressError, amount::AmountError, keys::MnemonicError, text::TextError,
};
use shardnote_wallet_core::WalletError;
use wasm_bindgen::JsValue;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// An error. The interface selects its text by `code`.
#[derive(Serialize)]
pub struct Failure {
    pub code: &'static str,
    detail: String,
    /// The word number or the limit that the text names.
    number: Option<usize>,
}

impl Failure {
    pub fn new(code: &'static str, number: Option<usize>, cause: impl ToString) -> Self {
        Self {
            code,
            detail: cause.to_string(),
            number,
        }
    }

    /// Converts the error of a text form that is no payee.
    pub fn from_text_error(code: &'static str, error: AddressError) -> Self {
        match error {
            AddressError::WrongNetwork { .. } => error.into(),
            _ => Self::new(code, None, error),
        }
    }
}

/// Returns the JSON form of `value` as an object.
pub fn convert_to_js(value: &impl Serialize) -> JsValue {
    let text = serde_json::to_string(value).expect("the value has no map");
    js_sys::JSON::parse(&text).expect("the text is JSON")
}

impl From<Failure> for JsValue {
    fn from(failure: Failure) -> Self {
        convert_to_js(&failure)
    }
}

impl From<WalletError> for Failure {
    fn from(error: WalletError) -> Self {
        Self::new(error.code(), None, error)
    }
}

impl From<AddressError> for Failure {
    fn from(error: AddressError) -> Self {
        match error {
            AddressError::WrongNetwork { .. } => Self::new("wrong_network", None, error),
            _ => Self::new("invalid_payee", None, error),
        }
    }
}

impl From<AmountError> for Failure {
    fn from(error: AmountError) -> Self {
        Self::new("invalid_amount", None, error)
    }
}

impl From<TextError> for Failure {
    fn from(error: TextError) -> Self {
        match error {
            TextError::TooLong { max_byte_count, .. } => {
                Self::new("text_too_long", Some(max_byte_count), error)
            }
            TextError::ControlCharacter => Self::new("control_character", None, error),
        }
    }
}

impl From<MnemonicError> for Failure {
    fn from(error: MnemonicError) -> Self {
        match error {
            MnemonicError::WordCount { word_count } => {
                Self::new("word_count", Some(word_count), error)
            }
            MnemonicError::UnknownWord { word_number } => {
                Self::new("unknown_word", Some(word_number), error)
            }
            MnemonicError::Checksum => Self::new("mnemonic_checksum", None, error),
        }
    }
}
