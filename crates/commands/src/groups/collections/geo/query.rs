//! The arguments of a search. They are checked in Redis's order, so that a request gets the same error.

use resp::RequestArgs;

use super::grid::{Area, Point, Shape};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, NOT_FLOAT, SYNTAX, fail};
use crate::meter::RequestMeter;
use crate::score::parse_score;
use crate::typed_keyspace::Collection;

/// The ways to spell a search.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Syntax {
    Search,
    SearchAndStore,
    Radius { may_store: bool },
    ByMember { may_store: bool },
}

impl Syntax {
    /// The index of the key that is searched.
    pub fn source_index(self) -> usize {
        if self == Self::SearchAndStore { 2 } else { 1 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    NearestFirst,
    FarthestFirst,
}

#[derive(Default)]
pub struct Query<'a> {
    centre: Option<Point>,
    shape: Option<Shape>,
    /// The unit of the shape, in which distances are given too.
    pub unit_m: f64,
    pub order: Option<Order>,
    pub count: Option<usize>,
    /// Whether the search ends with the first `count` members that it meets.
    pub takes_any: bool,
    pub with_distance: bool,
    pub with_hash: bool,
    pub with_point: bool,
    pub destination: Option<&'a [u8]>,
    pub stores_distance: bool,
}

pub fn parse_point(words: RequestArgs, meter: &RequestMeter) -> CommandResult<Point> {
    let longitude = parse_score(&words[0], meter)?.ok_or(NOT_FLOAT)?;
    let latitude = parse_score(&words[1], meter)?.ok_or(NOT_FLOAT)?;
    let point = Point { longitude, latitude };
    if !point.is_on_grid() {
        return fail(format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}"));
    }
    Ok(point)
}

pub fn parse_unit_m(word: &[u8]) -> CommandResult<f64> {
    const UNITS: [(&str, f64); 4] = [("m", 1.0), ("km", 1000.0), ("ft", 0.3048), ("mi", 1609.34)];
    let unit = UNITS.iter().find(|(name, _)| word.is_keyword(name));
    Ok(unit.ok_or("ERR unsupported unit provided. please use M, KM, FT, MI")?.1)
}

fn locate(set: &Collection<'_>, name: &[u8]) -> CommandResult<Point> {
    match set.get(name)? {
        Some(member) => Ok(Point::of_score(member.score)),
        // A missing key has no members to find, around whatever centre.
        None if set.is_empty() => Ok(Point::default()),
        None => fail(format!("ERR member {} does not exist", name.excerpt())),
    }
}

impl<'a> Query<'a> {
    /// `set` is the index that is searched.
    pub fn parse(
        args: RequestArgs<'a>,
        syntax: Syntax,
        set: &Collection<'_>,
        meter: &RequestMeter,
    ) -> CommandResult<(Self, Area)> {
        let mut query = Self::default();
        let first_option = match syntax {
            Syntax::Search => 2,
            Syntax::SearchAndStore => {
                query.destination = args.get(1);
                3
            }
            Syntax::Radius { .. } => {
                query.centre = Some(parse_point(args.skip(2), meter)?);
                query.parse_circle(args.skip(4), meter)?;
                6
            }
            Syntax::ByMember { .. } => {
                query.centre = Some(locate(set, &args[2])?);
                query.shape = Some(Shape::Circle { radius_m: 0.0 });
                if !set.is_empty() {
                    query.parse_circle(args.skip(3), meter)?;
                }
                5
            }
        };
        query.parse_options(args.skip(first_option), syntax, set, meter)?;
        let area = query.check(syntax, &args[0])?;
        if query.count.is_some() && !query.takes_any {
            query.order.get_or_insert(Order::NearestFirst);
        }
        Ok((query, area))
    }

    fn parse_options(
        &mut self,
        mut words: RequestArgs<'a>,
        syntax: Syntax,
        set: &Collection<'_>,
        meter: &RequestMeter,
    ) -> CommandResult {
        let is_search = matches!(syntax, Syntax::Search | Syntax::SearchAndStore);
        let may_store = matches!(
            syntax,
            Syntax::Radius { may_store: true } | Syntax::ByMember { may_store: true }
        );
        let (mut is_from_member, mut is_from_point) = (false, false);
        while let Some(word) = words.get(0) {
            words = words.skip(1);
            let takes = |name, count| word.is_keyword(name) && (words.len() >= count);
            let mut used = 0;
            if takes("withdist", 0) {
                self.with_distance = true;
            } else if takes("withhash", 0) {
                self.with_hash = true;
            } else if takes("withcoord", 0) {
                self.with_point = true;
            } else if takes("any", 0) {
                self.takes_any = true;
            } else if takes("asc", 0) {
                self.order = Some(Order::NearestFirst);
            } else if takes("desc", 0) {
                self.order = Some(Order::FarthestFirst);
            } else if takes("count", 1) {
                let count = usize::try_from(words[0].integer()?).ok().filter(|count| *count > 0);
                self.count = Some(count.ok_or("ERR COUNT must be > 0")?);
                used = 1;
            } else if may_store && (takes("store", 1) || takes("storedist", 1)) {
                self.destination = words.get(0);
                self.stores_distance = word.is_keyword("storedist");
                used = 1;
            } else if (syntax == Syntax::SearchAndStore) && takes("storedist", 0) {
                self.stores_distance = true;
            } else if is_search && takes("frommember", 1) && !is_from_point {
                self.centre = Some(locate(set, &words[0])?);
                is_from_member = true;
                used = 1;
            } else if is_search && takes("fromlonlat", 2) && !is_from_member {
                self.centre = Some(parse_point(words, meter)?);
                is_from_point = true;
                used = 2;
            } else if is_search
                && takes("byradius", 2)
                && !matches!(self.shape, Some(Shape::Box { .. }))
            {
                self.parse_circle(words, meter)?;
                used = 2;
            } else if is_search
                && takes("bybox", 3)
                && !matches!(self.shape, Some(Shape::Circle { .. }))
            {
                self.parse_box(words, meter)?;
                used = 3;
            } else {
                return fail(SYNTAX);
            }
            words = words.skip(used);
        }
        Ok(())
    }

    fn parse_circle(&mut self, words: RequestArgs, meter: &RequestMeter) -> CommandResult {
        let radius = parse_score(&words[0], meter)?.ok_or("ERR need numeric radius")?;
        if radius < 0.0 {
            return fail("ERR radius cannot be negative");
        }
        self.unit_m = parse_unit_m(&words[1])?;
        self.shape = Some(Shape::Circle { radius_m: radius * self.unit_m });
        Ok(())
    }

    fn parse_box(&mut self, words: RequestArgs, meter: &RequestMeter) -> CommandResult {
        let width = parse_score(&words[0], meter)?.ok_or("ERR need numeric width")?;
        let height = parse_score(&words[1], meter)?.ok_or("ERR need numeric height")?;
        if (width < 0.0) || (height < 0.0) {
            return fail("ERR height or width cannot be negative");
        }
        self.unit_m = parse_unit_m(&words[2])?;
        self.shape =
            Some(Shape::Box { width_m: width * self.unit_m, height_m: height * self.unit_m });
        Ok(())
    }

    /// Checks that the options go together, in a command that was spelled `name`.
    fn check(&self, syntax: Syntax, name: &[u8]) -> CommandResult<Area> {
        if self.destination.is_some() && (self.extra_fields() > 0) {
            let what = match syntax {
                Syntax::SearchAndStore => "GEOSEARCHSTORE",
                _ => "STORE option in GEORADIUS",
            };
            return fail(format!(
                "ERR {what} is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
            ));
        }
        let lacking =
            |what| format!("ERR exactly one of {what} can be specified for {}", name.excerpt());
        let centre = self.centre.ok_or_else(|| lacking("FROMMEMBER or FROMLONLAT"))?;
        let shape = self.shape.ok_or_else(|| lacking("BYRADIUS and BYBOX"))?;
        if self.takes_any && self.count.is_none() {
            return fail("ERR the ANY argument requires COUNT argument");
        }
        Ok(Area { centre, shape })
    }

    /// How many things the reply says of each member, besides its name.
    pub fn extra_fields(&self) -> usize {
        usize::from(self.with_distance) + usize::from(self.with_hash) + usize::from(self.with_point)
    }
}
