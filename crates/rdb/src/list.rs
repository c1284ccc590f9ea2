//! Reads a list, whose elements may be spread over many containers.

use std::io::Read;

use crate::error::{RdbError, RdbResult};
use crate::format::{Container, ListLayout};
use crate::input::Input;
use crate::packed::PackedItems;

const PLAIN_NODE: u64 = 1;
const PACKED_NODE: u64 = 2;

/// What is left to read of a list.
pub struct ListDecoder {
    layout: ListLayout,
    /// How many strings or containers have yet to be opened.
    nodes: u64,
    open: Option<PackedItems>,
}

impl ListDecoder {
    pub fn begin(layout: ListLayout, input: &mut Input<impl Read>) -> RdbResult<Self> {
        let nodes = if let ListLayout::Ziplist = layout { 1 } else { input.length()? };
        Ok(Self { layout, nodes, open: None })
    }

    pub fn next_element(&mut self, input: &mut Input<impl Read>) -> RdbResult<Option<Vec<u8>>> {
        loop {
            if let Some(items) = &mut self.open
                && !items.has_ended(input)?
            {
                return items.item(input).map(Some);
            }
            self.open = None;
            let Some(nodes) = self.nodes.checked_sub(1) else { return Ok(None) };
            self.nodes = nodes;
            let container = match self.layout {
                ListLayout::Strings => return input.string().map(Some),
                ListLayout::Ziplist | ListLayout::Ziplists => Container::Ziplist,
                ListLayout::Nodes => match input.length()? {
                    PLAIN_NODE => return input.string().map(Some),
                    PACKED_NODE => Container::Listpack,
                    _ => return Err(RdbError::Malformed("a list's node has an unknown form")),
                },
            };
            self.open = Some(PackedItems::new(container, input)?);
        }
    }
}
