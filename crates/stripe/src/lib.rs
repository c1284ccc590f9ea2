//! Erasure-coded memory.
