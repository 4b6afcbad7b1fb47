// Compares two model documents, whose stimuli and recorders may have moved.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace spikemux::sim {

/// By value, so 1 equals 1.0. Null stands for a key that is not given.
bool are_equal(const toml::node* a, const toml::node* b);

/// The tables under [[kind]]. Anything else there is left to the model's reader to refuse.
std::vector<toml::table*> sections_of(toml::table& document, std::string_view kind);

/// A section's positions in two documents. It lacks one if it is new or gone.
struct SectionPair {
  std::optional<std::size_t> before, now;
};

/// A recorder is known by its name. So is a stimulus, or else by what decides its noise: its `draws`, a
/// `stream` that it has now, or its position. Other sections are known by their position.
std::vector<SectionPair> pair_sections(std::string_view kind, const std::vector<toml::table*>& before,
                                       const std::vector<toml::table*>& now);

/// As --set spells it.
std::string name_section(std::string_view kind, const toml::table& section, std::size_t position);

using DifferenceVisitor =
    std::function<void(const std::string& key, const toml::node* before, const toml::node* now)>;

/// Visits each value that differs between two sections. The keys within `params` come one by one, as
/// params.KEY.
void visit_differences(const toml::table& before, const toml::table& now, const DifferenceVisitor& visit);

/// On one line, and cut to a length that suits a message.
std::string describe_value(const toml::node* value);

/// Whether --set or --seed gave the value, or a part of it.
bool is_from_option(const toml::node& value);

}  // namespace spikemux::sim
