//! `#[target_feature]` attributes that can be imported under another name.
//!
//! The built-in attribute accepts only a literal. With these aliases, `shardnote-pairing` compiles
//! one source file once for each instruction set.

use proc_macro::TokenStream;

/// Expands to `#[target_feature(enable = "avx512ifma")]`.
#[proc_macro_attribute]
pub fn enable_ifma(_arguments: TokenStream, function: TokenStream) -> TokenStream {
    prepend_attribute("avx512ifma", function)
}

/// Expands to `#[target_feature(enable = "avx2,fma")]`.
#[proc_macro_attribute]
pub fn enable_avx2(_arguments: TokenStream, function: TokenStream) -> TokenStream {
    prepend_attribute("avx2,fma", function)
}

fn prepend_attribute(features: &str, function: TokenStream) -> TokenStream {
    let mut tokens: TokenStream = (format!("#[target_feature(enable = {features:?})]").parse())
        .expect("the attribute is valid syntax");
    tokens.extend(function);
    tokens
}
