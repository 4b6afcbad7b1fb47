#include "simulator/model/document/gain_parts.hpp"

namespace spikemux::sim {

void split_gain(toml::table& projection) {
  toml::table* gain = projection["gain"].as_table();
  if (gain == nullptr || !gain->contains("set")) return;
  toml::table factor;
  for (auto&& [key, value] : *gain) {
    if (key != "set") move_into(factor, key, value);
  }
  for (const auto& entry : factor) gain->erase(entry.first);
  move_into(projection, gain_set_key, *gain);
  projection.erase("gain");
  if (!factor.empty()) move_into(projection, "gain", factor);
}

void join_gain(toml::table& projection) {
  toml::table* gain = projection[gain_set_key].as_table();
  if (gain == nullptr) return;
  if (toml::table* ratio = projection["gain"].as_table()) {
    for (auto&& [key, value] : *ratio) move_into(*gain, key, value);
  } else if (toml::node* factor = projection.get("gain")) {
    gain->insert("from", 1);
    move_into(*gain, "to", *factor);
  }
  move_into(projection, "gain", *gain);
  projection.erase(gain_set_key);
}

void move_into(toml::table& table, std::string_view key, toml::node& value) {
  value.visit([&](auto& moved) { table.insert_or_assign(key, std::move(moved)); });
}

}  // namespace spikemux::sim
