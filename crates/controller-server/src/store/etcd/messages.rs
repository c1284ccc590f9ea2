//! The few messages of etcd's API that the store uses, with the tags of etcd's `rpc.proto`.
//!
//! The crates that have the whole API run `protoc` as they are built, and a build of Stripewell must need only
//! Rust and a C compiler (journal/912). The members of a `oneof` are optional fields here, which is the same on
//! the wire.

use prost::Message;

/// `RangeRequest` and `DeleteRangeRequest`. With no end, the range is the one key.
#[derive(Clone, Message)]
pub struct KeyRange {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(string, tag = 2)]
    end: String,
}

impl KeyRange {
    pub fn only(key: String) -> Self {
        Self { key, end: String::new() }
    }

    pub fn between(key: String, end: String) -> Self {
        Self { key, end }
    }
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, repeated, tag = 2)]
    pub entries: Vec<KeyValue>,
}

impl RangeResponse {
    pub fn first_value(&self) -> Option<&[u8]> {
        self.entries.first().map(|entry| entry.value.as_slice())
    }
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(bytes = "vec", tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Clone, Message)]
struct PutRequest {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "vec", tag = 2)]
    value: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct RequestOp {
    #[prost(message, optional, tag = 1)]
    range: Option<KeyRange>,
    #[prost(message, optional, tag = 2)]
    put: Option<PutRequest>,
    #[prost(message, optional, tag = 3)]
    delete_range: Option<KeyRange>,
}

impl RequestOp {
    pub fn get(keys: KeyRange) -> Self {
        Self { range: Some(keys), ..Self::default() }
    }

    pub fn put(key: String, value: impl Into<Vec<u8>>) -> Self {
        Self { put: Some(PutRequest { key, value: value.into() }), ..Self::default() }
    }

    pub fn delete(keys: KeyRange) -> Self {
        Self { delete_range: Some(keys), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct ResponseOp {
    #[prost(message, optional, tag = 1)]
    pub range: Option<RangeResponse>,
}

#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = 1)]
    result: i32,
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(int64, optional, tag = 5)]
    create_revision: Option<i64>,
    #[prost(string, optional, tag = 7)]
    value: Option<String>,
}

const RESULT_EQUAL: i32 = 0;
const RESULT_LESS: i32 = 2;
const TARGET_CREATE_REVISION: i32 = 1;
const TARGET_VALUE: i32 = 3;

impl Compare {
    pub fn has_value(key: String, value: String) -> Self {
        Self {
            result: RESULT_EQUAL,
            target: TARGET_VALUE,
            key,
            create_revision: None,
            value: Some(value),
        }
    }

    /// etcd counts an absent key as created at revision 0.
    pub fn is_absent(key: String) -> Self {
        Self {
            result: RESULT_EQUAL,
            target: TARGET_CREATE_REVISION,
            key,
            create_revision: Some(0),
            value: None,
        }
    }

    /// A condition on `key` that never holds.
    pub fn never(key: String) -> Self {
        Self { result: RESULT_LESS, ..Self::is_absent(key) }
    }
}

#[derive(Clone, Message)]
pub struct TxnRequest {
    #[prost(message, repeated, tag = 1)]
    pub conditions: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    pub operations: Vec<RequestOp>,
}

#[derive(Clone, Message)]
pub struct TxnResponse {
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    pub responses: Vec<ResponseOp>,
}

/// It has no `Debug`, which would show the password.
#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct AuthenticateRequest {
    #[prost(string, tag = 1)]
    pub user: String,
    #[prost(string, tag = 2)]
    pub password: String,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct AuthenticateResponse {
    #[prost(string, tag = 2)]
    pub token: String,
}
