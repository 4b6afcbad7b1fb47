#include "simulator/model/document/gain_parts.hpp"

namespace spikemux::sim {
namespace {

void split_set(toml::table& projection) {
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

/// `key` has a gain that lacks what is under `gain`.
void join_part(toml::table& projection, std::string_view key) {
  toml::table* gain = projection[key].as_table();
  if (gain == nullptr) return;
  if (toml::table* others = projection["gain"].as_table()) {
    for (auto&& [name, value] : *others) move_into(*gain, name, value);
  } else if (toml::node* factor = projection.get("gain")) {
    gain->insert("from", 1);
    move_into(*gain, "to", *factor);
  }
  move_into(projection, "gain", *gain);
  projection.erase(key);
}

}  // namespace

void split_gain(toml::table& projection) {
  if (toml::table* gain = projection["gain"].as_table(); gain != nullptr && gain->contains("script")) {
    move_into(projection, gain_script_key, *gain->get("script"));
    gain->erase("script");
    if (gain->empty()) projection.erase("gain");
  }
  split_set(projection);
}

void join_gain(toml::table& projection) {
  join_part(projection, gain_set_key);
  if (toml::node* script = projection.get(gain_script_key)) {
    toml::table gain;
    move_into(gain, "script", *script);
    move_into(projection, gain_script_key, gain);
    join_part(projection, gain_script_key);
  }
}

void move_into(toml::table& table, std::string_view key, toml::node& value) {
  value.visit([&](auto& moved) { table.insert_or_assign(key, std::move(moved)); });
}

}  // namespace spikemux::sim
