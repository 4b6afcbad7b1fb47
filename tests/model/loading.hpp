// Loads models from text, and catches why they are refused.
#pragma once

#include <gmock/gmock.h>

#include "checkpoint/scratch.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

/// Ten lines: E has 10 neurons, and P has 5.
inline const std::string two_populations = R"([simulation]
duration_ms = 100
[[population]]
name = "E"
size = 10
model = "iaf_psc_exp"
[[population]]
name = "P"
size = 5
model = "parrot_neuron"
)";

inline Model model_with(const std::string& more, const ModelOverrides& overrides = {}) {
  return parse_model(two_populations + more, "m.toml", overrides);
}

template <class Action>
std::string refusal_of(Action action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

inline Path write_file(const Path& file, std::string_view content) {
  std::ofstream(file, std::ios::binary) << content;
  return file;
}

}  // namespace spikemux::sim
