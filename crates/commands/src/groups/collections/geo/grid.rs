//! Places on the earth, and the grid whose cells are their scores.
//!
//! The grid, the earth's radius and the order of the arithmetic are Redis's. So a sorted set means the same here
//! as there, and a search finds the same members in the same order.

use std::ops::Range;

const EARTH_RADIUS_M: f64 = 6_372_797.560_856;
/// Half the width of the Mercator projection.
const HALF_WORLD_M: f64 = 20_037_726.37;
const MAX_LONGITUDE: f64 = 180.0;
/// The projection is a square if it ends here.
const MAX_LATITUDE: f64 = 85.051_128_78;
/// A score has so many bits of each coordinate.
const SCORE_LEVEL: u32 = 26;
const RADIANS_PER_DEGREE: f64 = std::f64::consts::PI / 180.0;

/// A place, in degrees.
#[derive(Clone, Copy, Default)]
pub struct Point {
    pub longitude: f64,
    pub latitude: f64,
}

/// One of the cells of a grid that has `2^level` columns and as many rows.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Cell {
    column: u32,
    row: u32,
    level: u32,
}

/// Moves each bit to twice its position.
fn spread(bits: u32) -> u64 {
    let mut bits = u64::from(bits);
    bits = (bits | bits << 16) & 0x0000_ffff_0000_ffff;
    bits = (bits | bits << 8) & 0x00ff_00ff_00ff_00ff;
    bits = (bits | bits << 4) & 0x0f0f_0f0f_0f0f_0f0f;
    bits = (bits | bits << 2) & 0x3333_3333_3333_3333;
    (bits | bits << 1) & 0x5555_5555_5555_5555
}

/// The inverse of [`spread`]. It ignores the odd positions.
fn gather(mut bits: u64) -> u32 {
    bits &= 0x5555_5555_5555_5555;
    bits = (bits | bits >> 1) & 0x3333_3333_3333_3333;
    bits = (bits | bits >> 2) & 0x0f0f_0f0f_0f0f_0f0f;
    bits = (bits | bits >> 4) & 0x00ff_00ff_00ff_00ff;
    bits = (bits | bits >> 8) & 0x0000_ffff_0000_ffff;
    (bits | bits >> 16) as u32
}

impl Cell {
    /// The cell of `point`, in a grid that reaches to `max_latitude`.
    fn of(point: Point, level: u32, max_latitude: f64) -> Self {
        let index = |degrees: f64, most: f64| {
            ((degrees + most) / (2.0 * most) * f64::from(1 << level)) as u32
        };
        let column = index(point.longitude, MAX_LONGITUDE);
        Self { column, row: index(point.latitude, max_latitude), level }
    }

    fn hash(self) -> u64 {
        spread(self.column) << 1 | spread(self.row)
    }

    fn span(self, index: u32, most: f64) -> Range<f64> {
        let edge = |index: f64| -most + index / f64::from(1 << self.level) * (2.0 * most);
        edge(index.into())..edge(f64::from(index) + 1.0)
    }

    fn longitudes(self) -> Range<f64> {
        self.span(self.column, MAX_LONGITUDE)
    }

    fn latitudes(self) -> Range<f64> {
        self.span(self.row, MAX_LATITUDE)
    }

    /// The cell that is so far east and north. Both directions wrap around.
    fn neighbour(self, east: i32, north: i32) -> Self {
        let step = |index: u32, by: i32| match by {
            0 => index,
            _ => index.wrapping_add_signed(by) & ((1 << self.level) - 1),
        };
        Self { column: step(self.column, east), row: step(self.row, north), ..self }
    }

    fn scores(self) -> Range<f64> {
        let score = |hash: u64| (hash << (2 * (SCORE_LEVEL - self.level))) as f64;
        score(self.hash())..score(self.hash() + 1)
    }
}

impl Point {
    pub fn is_on_grid(self) -> bool {
        (self.longitude.abs() <= MAX_LONGITUDE) && (self.latitude.abs() <= MAX_LATITUDE)
    }

    pub fn score(self) -> u64 {
        Cell::of(self, SCORE_LEVEL, MAX_LATITUDE).hash()
    }

    /// The middle of a score's cell. Any score gives some point on the grid.
    pub fn of_score(score: f64) -> Self {
        let hash = score as u64;
        let cell = Cell { column: gather(hash >> 1), row: gather(hash), level: SCORE_LEVEL };
        let middle =
            |span: Range<f64>, most: f64| ((span.start + span.end) / 2.0).clamp(-most, most);
        Self {
            longitude: middle(cell.longitudes(), MAX_LONGITUDE),
            latitude: middle(cell.latitudes(), MAX_LATITUDE),
        }
    }

    /// The standard geohash, whose grid reaches the poles. A score has too few bits for the last character.
    pub fn geohash(self) -> [u8; 11] {
        const ALPHABET: &[u8; 32] = b"0123456789bcdefghjkmnpqrstuvwxyz";
        let hash = Cell::of(self, SCORE_LEVEL, 90.0).hash();
        std::array::from_fn(|index| match index {
            10 => ALPHABET[0],
            _ => ALPHABET[(hash >> (47 - 5 * index) & 31) as usize],
        })
    }

    fn meridian_distance_m(self, other: Self) -> f64 {
        EARTH_RADIUS_M * (other.latitude.to_radians() - self.latitude.to_radians()).abs()
    }

    /// The distance along a great circle, by the haversine formula.
    pub fn distance_m(self, other: Self) -> f64 {
        let across = ((other.longitude.to_radians() - self.longitude.to_radians()) / 2.0).sin();
        if across == 0.0 {
            return self.meridian_distance_m(other);
        }
        let (from, to) = (self.latitude.to_radians(), other.latitude.to_radians());
        let along = ((to - from) / 2.0).sin();
        let haversine = along * along + from.cos() * to.cos() * across * across;
        // Between antipodes, rounding may take it just over 1.
        2.0 * EARTH_RADIUS_M * haversine.min(1.0).sqrt().asin()
    }
}

#[derive(Clone, Copy)]
pub enum Shape {
    Circle { radius_m: f64 },
    Box { width_m: f64, height_m: f64 },
}

/// What a search covers.
#[derive(Clone, Copy)]
pub struct Area {
    pub centre: Point,
    pub shape: Shape,
}

impl Area {
    /// How far `point` is from the centre, if it is in the area.
    pub fn distance_m_to(&self, point: Point) -> Option<f64> {
        match self.shape {
            Shape::Circle { radius_m } => {
                Some(self.centre.distance_m(point)).filter(|distance_m| *distance_m <= radius_m)
            }
            Shape::Box { width_m, height_m } => {
                let abreast = Point { longitude: self.centre.longitude, ..point };
                let is_inside = (point.meridian_distance_m(self.centre) <= height_m / 2.0)
                    && (point.distance_m(abreast) <= width_m / 2.0);
                is_inside.then(|| self.centre.distance_m(point))
            }
        }
    }

    /// The ranges of scores to search: the centre's cell, and those of its neighbours that the area may reach.
    pub fn score_ranges(&self) -> impl Iterator<Item = Range<f64>> {
        const STEPS: [(i32, i32); 9] =
            [(0, 0), (0, 1), (0, -1), (1, 0), (-1, 0), (1, 1), (-1, 1), (1, -1), (-1, -1)];
        let (longitudes, latitudes) = self.bounds();
        let mut middle = Cell::of(self.centre, self.level(), MAX_LATITUDE);
        let is_too_fine = (middle.neighbour(0, 1).latitudes().end < latitudes.end)
            || (middle.neighbour(0, -1).latitudes().start > latitudes.start)
            || (middle.neighbour(1, 0).longitudes().end < longitudes.end)
            || (middle.neighbour(-1, 0).longitudes().start > longitudes.start);
        if is_too_fine && (middle.level > 1) {
            middle = Cell::of(self.centre, middle.level - 1, MAX_LATITUDE);
        }
        let reaches = |step: i32, cell: Range<f64>, area: &Range<f64>| match step {
            _ if middle.level == 1 => true,
            -1 => area.start <= cell.start,
            1 => area.end >= cell.end,
            _ => true,
        };
        let mut cells = Vec::with_capacity(STEPS.len());
        for (east, north) in STEPS {
            let cell = middle.neighbour(east, north);
            if reaches(east, middle.longitudes(), &longitudes)
                && reaches(north, middle.latitudes(), &latitudes)
                && !cells.contains(&cell)
            {
                cells.push(cell);
            }
        }
        cells.into_iter().map(Cell::scores)
    }

    /// Half the area's width, and half its height.
    fn half_size_m(&self) -> (f64, f64) {
        match self.shape {
            Shape::Circle { radius_m } => (radius_m, radius_m),
            Shape::Box { width_m, height_m } => (width_m / 2.0, height_m / 2.0),
        }
    }

    /// The longitudes and the latitudes that the area spans. It takes most degrees on the side of the nearer pole.
    fn bounds(&self) -> (Range<f64>, Range<f64>) {
        let (Point { longitude, latitude }, (east_m, north_m)) = (self.centre, self.half_size_m());
        let north = north_m / EARTH_RADIUS_M / RADIANS_PER_DEGREE;
        let poleward = if latitude < 0.0 { latitude - north } else { latitude + north };
        let east = east_m / EARTH_RADIUS_M / poleward.to_radians().cos() / RADIANS_PER_DEGREE;
        (longitude - east..longitude + east, latitude - north..latitude + north)
    }

    /// The level at which a cell is about as large as the area. Cells are narrower near the poles.
    fn level(&self) -> u32 {
        let (east_m, north_m) = self.half_size_m();
        let mut reach_m = match self.shape {
            Shape::Circle { radius_m } => radius_m,
            Shape::Box { .. } => (east_m * east_m + north_m * north_m).sqrt(),
        };
        let mut doublings: u32 = 0;
        while (reach_m < HALF_WORLD_M) && (doublings < 2 * SCORE_LEVEL) {
            reach_m *= 2.0;
            doublings += 1;
        }
        let latitude = self.centre.latitude.abs();
        let narrowing = u32::from(latitude > 66.0) + u32::from(latitude > 80.0);
        doublings.saturating_sub(1 + narrowing).clamp(1, SCORE_LEVEL)
    }
}
