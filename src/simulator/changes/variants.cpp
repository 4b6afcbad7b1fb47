#include "simulator/changes/variants.hpp"

namespace spikemux::sim {
namespace {

std::size_t position_in(const Field& field, std::size_t stimuli) {
  const std::size_t position = field.whole_number(0, stimuli);
  if (position == stimuli) field.must_be("the position of a stimulus");
  return position;
}

/// Without making a new node, if both are of this type.
template <class Value>
bool overwrite(toml::node* old, const toml::node& given) {
  if (old == nullptr || !old->is<Value>() || !given.is<Value>()) return false;
  old->ref<Value>() = given.ref<Value>();
  return true;
}

void take_row(const Table& columns, std::size_t row, toml::table& keys) {
  for (const auto& [key, column] : *columns.node().as_table()) {
    const Field field(column, key.str());
    if (toml::node* old = keys.get(key); old != nullptr && old->is_table() && column.is_table()) {
      take_row(field.table(), row, *old->as_table());
    } else if (column.is_array() && row < column.as_array()->size()) {
      const toml::node& given = (*column.as_array())[row];
      if (!overwrite<std::int64_t>(old, given) && !overwrite<double>(old, given) &&
          !overwrite<std::string>(old, given))
        keys.insert_or_assign(key, given);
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

toml::table keys_of_variant(const toml::table& group, std::size_t row) {
  toml::table keys = *group["all"].as_table();
  take_row(Table(group, "variants").get("each").table(), row, keys);
  return keys;
}

toml::table variant_of(const toml::table& old, toml::table keys) {
  for (const char* key : {"model", "target", "neurons", "weight", "delay", "receptor_type"}) {
    if (const toml::node* kept = old.get(key)) keys.insert(key, *kept);
  }
  return keys;
}

}  // namespace spikemux::sim
