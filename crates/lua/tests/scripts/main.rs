//! The interpreter, seen from outside.

mod attacks;
mod bounds;
mod generator;
mod host;
mod same_as_lua;
