// The options of a run: as the user writes them, which is also how they are stored, and as typed settings.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "simulator/engine/engine.hpp"

namespace spikemux::launch {

/// By name, without the dashes: {"threads", "48"}. A flag that is set has the value "on".
using Options = std::map<std::string, std::string>;

struct OptionSpec {
  const char* name;
  const char* value_name;  ///< Null for a flag.
  const char* fallback;    ///< Null if it depends on the model or the machine.
  const char* help;
  bool per_machine = false;  ///< Otherwise all machines of a run must agree on it.
};

std::span<const OptionSpec> option_specs();
/// For a command line. Each option has a space before it.
std::string words_for(const Options& options);

struct Settings {
  Rank processes = 1;
  sim::EngineOptions engine;
  bool balances = false;  ///< --shares auto. The engine's shares are then empty.
  Routing routing = Routing::automatic;
  std::uint32_t traced_intervals = 0;
  std::optional<double> duration_ms;
  CheckpointPolicy::When checkpoint_when = CheckpointPolicy::When::automatic;
  double checkpoint_every_ms = 0;
  double keep_every_ms = 0;  ///< 0 for never.
  CheckpointPolicy::Replayable weights = CheckpointPolicy::Replayable::automatic;
  double weights_every_ms = 0;  ///< 0 if the run chooses.
  int checkpoints_per_cycle = 0;
  Duration recover_within = CheckpointPolicy().longest_recovery;
  std::optional<std::uint64_t> disk_budget;
  std::vector<std::string> racks;
  std::optional<double> stop_above_hz;
  Worker workers = 0;  ///< 0 if the user left it open.
  std::optional<Duration> evict_after;
  std::uint32_t spares = 0;
  std::string witness;  ///< Empty unless the user has named one.
  Duration timeout{};
  Duration progress_timeout{};
};

/// Throws an InputError that names the option.
Settings settings_from(const Options& options);

/// With one spelling for each number and folder, so that equal options compare equal. Also checks them.
Options normalised(Options options);

/// `base`, with `changes` in place of its values.
Options changed(const Options& base, Options changes);

/// With the fallback of every option that is missing.
Options completed(Options options);

/// The options that all machines must agree on.
Options common_part(Options options);
/// The others.
Options own_part(Options options);

/// Empty if `wanted` changes nothing in `theirs` that all must agree on. Otherwise, such as "--threads is 4
/// here and 8 there".
std::string disagreement(const Options& wanted, const Options& theirs, std::string_view here = "here",
                         std::string_view there = "there");

std::string number_text(double number);

CheckpointPolicy checkpoint_policy(const Settings& settings, double step_ms);

}  // namespace spikemux::launch
