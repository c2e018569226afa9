//! Completes the OpenAPI document that utoipa derives, and simplifies it for client generators.

use std::collections::BTreeSet;

use serde_json::{Map, Value, json};
use utoipa::{PartialSchema, ToSchema, openapi::OpenApi};

use super::{error::ErrorBody, redaction::UNRESTRICTED_KEYS};

pub(super) const SECURITY_SCHEME_NAME: &str = "token";
const REFERENCE_PREFIX: &str = "#/components/schemas/";

const DESCRIPTION: &str = "Served by `shardnote wallet serve`. Each operation lists the scopes of which its token needs one. \
    A body has at most 16 KiB, and a payroll 32 MiB. At most 64 requests that spend, 64 other requests and 64 streams are in progress. \
    In a light wallet, at most 48 of those other requests wait for a gateway. A till answers 403 for the balance, payments and payrolls. \
    Closing a connection stops its payment or payroll where it is; repeating the request with the same Idempotency-Key continues it.";
const ERROR_DESCRIPTION: &str = "400 invalid_request, 401 unauthorized, 402 insufficient_funds, \
    403 view_only, forbidden, approval_required or approval_rejected, 404 not_found, \
    409 conflict (the key or invoice was used for something else), 413 too_large, 500 internal, \
    503 unavailable (repeat later with the same key)";

pub(super) fn complete_document(openapi: &OpenApi) -> Value {
    let mut document = json!(openapi);
    let mut schemas = document["components"]["schemas"].take();
    let mut error_schemas = vec![(ErrorBody::name().into_owned(), ErrorBody::schema())];
    ErrorBody::schemas(&mut error_schemas);
    for (name, schema) in error_schemas {
        schemas[name] = json!(schema);
    }
    let paths = list_children(&mut document["paths"]);
    paths.flat_map(list_children).for_each(complete_operation);
    let derived_schemas = schemas.clone();
    simplify_schemas(&mut schemas, &derived_schemas);
    simplify_schemas(&mut document["paths"], &derived_schemas);
    for (name, keys) in UNRESTRICTED_KEYS {
        mark_restricted_keys(&mut schemas[name], keys);
    }

    let mut names = BTreeSet::new();
    collect_references(&document["paths"], &schemas, &mut names);
    let schemas: Map<_, _> = (names
        .into_iter()
        .map(|name| (name.into(), schemas[name].clone())))
    .collect();
    document["components"] = json!({
        "schemas": schemas,
        "securitySchemes": { SECURITY_SCHEME_NAME: { "type": "http", "scheme": "bearer" } },
    });
    document["info"] =
        json!({ "title": "shardnote wallet", "version": "1", "description": DESCRIPTION });
    document["servers"] = json!([{ "url": "http://127.0.0.1:8650" }]);
    document
}

/// Makes the required keys of `schema` optional, except `unrestricted_keys`, and says why.
fn mark_restricted_keys(schema: &mut Value, unrestricted_keys: &[&str]) {
    let required_keys =
        (schema["required"].as_array_mut()).expect("a route has registered the schema");
    required_keys.retain(|key| unrestricted_keys.iter().any(|other| key == other));
    let description = schema["description"].as_str().unwrap_or_default();
    let keys = unrestricted_keys.join(", ");
    let note =
        format!("A token without the scope `read` gets only what it has supplied, and: {keys}.");
    schema["description"] = json!(format!("{description} {note}").trim_start());
}

fn list_children(value: &mut Value) -> Box<dyn Iterator<Item = &mut Value> + '_> {
    match value {
        Value::Object(object) => Box::new(object.values_mut()),
        Value::Array(array) => Box::new(array.iter_mut()),
        _ => Box::new(std::iter::empty()),
    }
}

/// Names `operation` after its handler, and adds the response that every operation can give.
fn complete_operation(operation: &mut Value) {
    let mut words = operation["operationId"]
        .as_str()
        .unwrap_or_default()
        .split('_');
    let first_word = words.next().unwrap_or_default().to_owned();
    operation["operationId"] = json!(words.fold(first_word, |name, word| name
        + &word[..1].to_uppercase()
        + &word[1..]));
    for response in list_children(&mut operation["responses"]) {
        if response["description"].as_str().is_none_or(str::is_empty) {
            response["description"] = json!("The result");
        }
    }
    let schema = json!({ "$ref": format!("{REFERENCE_PREFIX}{}", ErrorBody::name()) });
    operation["responses"]["default"] = json!({ "description": ERROR_DESCRIPTION, "content": { "application/json": { "schema": schema } } });
}

fn get_reference_name(schema: &Value) -> Option<&str> {
    schema.get("$ref")?.as_str()?.strip_prefix(REFERENCE_PREFIX)
}

/// Merges the parts of each struct with flattened fields, and gives every integer 64 bits.
fn simplify_schemas(value: &mut Value, schemas: &Value) {
    if value.get("allOf").is_some() {
        let mut object = json!({ "type": "object", "properties": {}, "required": [] });
        merge_properties(&mut object, value, true, schemas);
        if let Some(description) = value.get("description") {
            object["description"] = description.clone();
        }
        *value = object;
    }
    // Generated clients give an integer without a format 32 bits.
    if value["type"] == "integer" || value["type"] == json!(["integer", "null"]) {
        value["format"] = json!("int64");
    }
    if let Some(Value::String(description)) = value.get_mut("description") {
        *description = description.replace("`None`", "`null`");
    }
    list_children(value).for_each(|child| simplify_schemas(child, schemas));
}

/// Adds the properties of `part` to `object`. utoipa describes a flattened `Option` as `null` or an
/// object, although its JSON has all of that object's properties or none.
fn merge_properties(object: &mut Value, part: &Value, is_required: bool, schemas: &Value) {
    if let Some(name) = get_reference_name(part) {
        return merge_properties(object, &schemas[name], is_required, schemas);
    }
    for (key, is_required) in [("allOf", is_required), ("oneOf", false)] {
        for member in part[key].as_array().into_iter().flatten() {
            merge_properties(object, member, is_required, schemas);
        }
    }
    for (name, property) in part["properties"].as_object().into_iter().flatten() {
        if is_required || object["properties"].get(name).is_none() {
            object["properties"][name] = property.clone();
        }
    }
    let required_names = object["required"]
        .as_array_mut()
        .expect("the caller sets it");
    for name in part["required"].as_array().into_iter().flatten() {
        if is_required && !required_names.contains(name) {
            required_names.push(name.clone());
        }
    }
}

/// Adds the names of the schemas that `value` refers to, also through other schemas.
fn collect_references<'a>(value: &'a Value, schemas: &'a Value, names: &mut BTreeSet<&'a str>) {
    if let Some(name) = get_reference_name(value)
        && names.insert(name)
    {
        assert!(
            schemas.get(name).is_some(),
            "no route has registered the schema {name}"
        );
        collect_references(&schemas[name], schemas, names);
    }
    let members = value.as_object().into_iter().flat_map(Map::values);
    for child in members.chain(value.as_array().into_iter().flatten()) {
        collect_references(child, schemas, names);
    }
}

#[cfg(test)]
mod tests {
    use super::{super::router::build_document, *};

    fn assert_integer_formats(value: &mut Value) {
        if value["type"] == "integer" || value["type"] == json!(["integer", "null"]) {
            assert_eq!(value["format"], "int64", "{value}");
        }
        list_children(value).for_each(assert_integer_formats);
    }

    #[test]
    fn every_integer_of_the_openapi_document_has_64_bits() {
        assert_integer_formats(&mut build_document());
    }

    #[test]
    fn flattened_option_has_optional_properties() {
        let schema = &build_document()["components"]["schemas"]["Payroll"];
        let required_names = schema["required"].as_array().unwrap();
        for (name, is_required) in [
            ("total", true),
            ("fees", true),
            ("as_of", true),
            ("error", false),
        ] {
            assert!(schema["properties"].get(name).is_some(), "{name}");
            assert_eq!(required_names.contains(&json!(name)), is_required, "{name}");
        }
        assert_eq!(schema["properties"]["as_of"]["type"], "integer");
    }
}
