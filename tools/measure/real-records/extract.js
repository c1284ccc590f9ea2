// Prints records of five shapes from three games, as JSON, one a line.
const { Dex } = require("@pkmn/dex");

const shapes = [
  require("./node_modules/@wfcd/items/data/json/Skins.json"),
  require("./node_modules/@wfcd/items/data/json/Mods.json"),
  Object.values(require("./node_modules/dotaconstants/build/abilities.json")),
  Object.values(require("./node_modules/dotaconstants/build/items.json")),
  Dex.species.all(),
];
for (const record of shapes.flat()) console.log(JSON.stringify(record));
