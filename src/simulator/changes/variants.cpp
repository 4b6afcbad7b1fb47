#include "simulator/changes/variants.hpp"

namespace spikemux::sim {
namespace {

std::size_t position_in(const Field& field, std::size_t stimuli) {
  const std::size_t position = field.whole_number(0, stimuli);
  if (position == stimuli) field.must_be("the position of a stimulus");
  return position;
}

void take_row(const Table& columns, std::size_t row, toml::table& keys) {
  for (const auto& [key, column] : *columns.node().as_table()) {
    const Field field(column, key.str());
    if (toml::table* inner = keys[key].as_table(); inner != nullptr && column.is_table()) {
      take_row(field.table(), row, *inner);
    } else if (column.is_array() && row < column.as_array()->size()) {
      keys.insert_or_assign(key, (*column.as_array())[row]);
    } else {
      field.must_be("an array with a value for each variant");
    }
  }
}

}  // namespace

void for_each_ending(const Table& edit, std::size_t stimuli,
                     const std::function<void(std::size_t, const Table&)>& visit) {
  for (const Table& ending : edit.tables("ending")) {
    ending.allow_only({"of", "stop"});
    for (const Field& old : ending.get("of").elements()) visit(position_in(old, stimuli), ending);
  }
}

void for_each_variant(const Table& edit, std::size_t stimuli,
                      const std::function<void(std::size_t, const toml::table&)>& visit) {
  for (const Table& group : edit.tables("variants")) {
    group.allow_only({"of", "all", "each"});
    toml::table keys = *group.get("all").table().node().as_table();
    const Table columns = group.get("each").table();
    std::size_t row = 0;
    for (const Field& old : group.get("of").elements()) {
      take_row(columns, row++, keys);
      visit(position_in(old, stimuli), keys);
    }
  }
}

}  // namespace spikemux::sim
