//! Borrowed and owned views of a few pages and their checksums.

use serde::{Deserialize, Serialize};

use super::checksum::CHECKSUM_BYTES;
use crate::Geometry;
use crate::delta::{Extent, Plane};
use crate::geometry::PageSpan;

/// Consecutive pages and their checksums, borrowed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageSlice<'a> {
    pub(crate) first: u32,
    #[serde(with = "serde_bytes")]
    pub(crate) bytes: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub(crate) checksums: &'a [u8],
}

impl<'a> PageSlice<'a> {
    /// The pages as a delta from zero.
    pub(crate) fn extents(self, geometry: &Geometry) -> [Extent<'a>; 2] {
        [(Plane::Bytes, self.bytes), (Plane::Checksums, self.checksums)].map(|(plane, bytes)| {
            Extent { plane, offset: self.first * bytes_per_page(geometry, plane) as u32, bytes }
        })
    }

    pub(crate) fn span(self) -> PageSpan {
        PageSpan { first: self.first, count: (self.checksums.len() / CHECKSUM_BYTES) as u32 }
    }

    /// One of the pages.
    pub(crate) fn page(self, page: u32, geometry: &Geometry) -> Self {
        let (index, page_bytes) = ((page - self.first) as usize, geometry.page_bytes());
        let bytes = &self.bytes[index * page_bytes..][..page_bytes];
        Self {
            first: page,
            bytes,
            checksums: &self.checksums[index * CHECKSUM_BYTES..][..CHECKSUM_BYTES],
        }
    }

    pub(crate) fn is_zero(self) -> bool {
        self.bytes.iter().chain(self.checksums).fold(0, |any, byte| any | byte) == 0
    }
}

/// An owned copy of a span's pages and checksums, to do arithmetic on.
pub struct PageBuf {
    geometry: Geometry,
    span: PageSpan,
    planes: [Vec<u8>; 2],
}

impl PageBuf {
    /// Copies `slice`, and pads it with zeros to the size of `span`.
    pub fn new(geometry: Geometry, span: PageSpan, slice: PageSlice<'_>) -> Self {
        let planes = slice.extents(&geometry).map(|extent| {
            let size = span.count as usize * bytes_per_page(&geometry, extent.plane);
            let mut plane = Vec::with_capacity(size);
            plane.extend_from_slice(extent.bytes);
            plane.resize(size, 0);
            plane
        });
        Self { geometry, span, planes }
    }

    pub fn zeros(geometry: Geometry, span: PageSpan) -> Self {
        Self::new(geometry, span, PageSlice { first: span.first, bytes: &[], checksums: &[] })
    }

    pub fn span(&self) -> PageSpan {
        self.span
    }

    pub fn size_bytes(&self) -> usize {
        self.planes.iter().map(Vec::len).sum()
    }

    /// Adds `factor` times the part of an extent that lies within this buffer's span.
    pub fn add(&mut self, factor: u8, extent: Extent<'_>) {
        let plane = &mut self.planes[extent.plane as usize];
        let base = self.span.first as usize * bytes_per_page(&self.geometry, extent.plane);
        let offset = extent.offset as usize;
        let (start, end) =
            (offset.max(base), (offset + extent.bytes.len()).min(base + plane.len()));
        if start < end {
            let source = &extent.bytes[start - offset..end - offset];
            code::mul_add(&mut plane[start - base..end - base], factor, source);
        }
    }

    pub fn add_slice(&mut self, factor: u8, slice: PageSlice<'_>) {
        slice.extents(&self.geometry).into_iter().for_each(|extent| self.add(factor, extent));
    }

    /// Borrows `span`, which must lie within this buffer's span.
    pub fn slice(&self, span: PageSpan) -> PageSlice<'_> {
        let [bytes, checksums] = [Plane::Bytes, Plane::Checksums].map(|plane| {
            let unit = bytes_per_page(&self.geometry, plane);
            let skipped = (span.first - self.span.first) as usize;
            &self.planes[plane as usize][skipped * unit..][..span.count as usize * unit]
        });
        PageSlice { first: span.first, bytes, checksums }
    }
}

/// How many bytes a page has in a plane.
pub fn bytes_per_page(geometry: &Geometry, plane: Plane) -> usize {
    match plane {
        Plane::Bytes => geometry.page_bytes(),
        Plane::Checksums => CHECKSUM_BYTES,
    }
}
