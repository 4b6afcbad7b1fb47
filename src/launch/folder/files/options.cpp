#include "launch/folder/files/options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <sstream>

#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

constexpr std::uint32_t most_traced_intervals = 10'000;

constexpr std::array<OptionSpec, 22> specs{{
    {"processes", "P", nullptr, "Processes on all machines together (default: one on each)"},
    {"threads", "T", nullptr, "Thread partitions in each process (default: from the cores and the model)"},
    {"compression", "auto|on|off", "auto", "off sends one entry per receiving thread and synapse type"},
    {"duration", "MS", nullptr, "Model time to simulate, counted from step 0"},
    {"checkpoint-every", "MS|auto|never", "auto", "Model time between checkpoints"},
    {"keep-every", "MS|never", "never",
     "Model time between checkpoints that are kept for good, to branch from"},
    {"weights-every", "MS|auto|checkpoint|Ncheckpoints", "auto",
     "How often each learned weight is saved; it is replayed from there"},
    {"recover-within", "SECONDS", "120", "What a fault should cost at most; a longer time spares saving"},
    {"disk-budget", "SIZE|none", "none",
     "The most that the run's folder may hold on each disk, such as 500GB"},
    {"stop-above", "HZ|never", "never", "Save and stop if a population fires faster for half a second"},
    {"audit", nullptr, "off", "Compute a digest of every delivery"},
    {"trace", "N|off", "off", "Write the last N intervals of every process to DIR/trace.json, for Perfetto"},
    {"routing", "auto|direct|routed", "auto",
     "Send frames straight to each process, or forward them in stages"},
    {"sharing", "auto|by-target|by-source|by-block", "auto",
     "by-source lets any worker take the next spikes or neurons; by-target ties both to one; "
     "by-block gives each block of consecutive neurons its own synapses"},
    {"shares", "auto|equal|A,B,...", "auto",
     "Each process's share of the neurons; auto follows the machines' speeds"},
    {"racks", "none|A,B,...", "none",
     "Each machine's rack, in the order of the list; no rack gets all copies of anything"},
    {"evict-after", "SECONDS|never", "never", "Go on without a machine that has been silent for so long"},
    {"spares", "N", "0", "So many machines of --hosts wait, and take the places of evicted ones"},
    {"witness", "DIR|etcd://...|auto", "auto",
     "Where to note what is saved, outside the machines; auto takes a folder that all of them share"},
    {"workers", "N|auto", "auto", "Operating-system threads in each process", true},
    {"timeout", "SECONDS", "300", "How long to wait for a silent peer", true},
    {"progress-timeout", "SECONDS", "3600", "How long to wait for a peer that answers but is slow", true},
}};

struct SizeUnit {
  std::string_view name;
  double bytes;
};

/// A bare G is left out, since it means 10^9 to some programs and 2^30 to others.
constexpr std::array<SizeUnit, 10> size_units{{{"", 1},
                                               {"B", 1},
                                               {"kB", 1e3},
                                               {"MB", 1e6},
                                               {"GB", 1e9},
                                               {"TB", 1e12},
                                               {"KiB", 0x1p10},
                                               {"MiB", 0x1p20},
                                               {"GiB", 0x1p30},
                                               {"TiB", 0x1p40}}};

std::optional<double> as_number(const std::string& text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size() || !std::isfinite(number)) return {};
  return number;
}

/// One option's value, read as whatever it should be.
class Value {
 public:
  Value(const Options& options, const char* name) : name_(name), text_(options.at(name)) {}

  bool is(std::string_view word) const { return text_ == word; }

  /// run.json can hold only Unicode.
  const std::string& text(std::string_view expected) const {
    if (text_.empty()) refuse(expected);
    try {
      nlohmann::json(text_).dump();
    } catch (const nlohmann::json::type_error&) {
      refuse("valid UTF-8");
    }
    return text_;
  }

  std::uint32_t count(std::uint32_t most) const {
    const auto number = as_number(text_);
    if (number && *number >= 1 && *number <= most && *number == std::floor(*number)) {
      return static_cast<std::uint32_t>(*number);
    }
    refuse(fmt::format("a whole number from 1 to {}", most));
  }

  /// N, if the value is a number from 1 to `most` and then the unit.
  std::optional<int> count_of(std::string_view unit, int most) const {
    int number = 0;
    const char* rest = std::from_chars(text_.data(), text_.data() + text_.size(), number).ptr;
    return rest == unit && number >= 1 && number <= most ? std::optional(number) : std::nullopt;
  }

  double number(std::string_view expected, double least) const {
    const auto number = as_number(text_);
    if (!number || *number < least) refuse(expected);
    return *number;
  }

  std::uint64_t bytes() const {
    const std::size_t digits = std::min(text_.find_first_not_of("0123456789.e+"), text_.size());
    const auto number = as_number(text_.substr(0, digits));
    const std::string_view unit = std::string_view(text_).substr(digits + (text_[digits] == ' ' ? 1 : 0));
    const auto* found = std::ranges::find(size_units, unit, &SizeUnit::name);
    if (!number || found == size_units.end() || *number * found->bytes < 1e6)
      refuse("none, or a size of at least 1MB, in bytes, kB, MB, GB, TB, KiB, MiB, GiB or TiB");
    return static_cast<std::uint64_t>(std::min(*number * found->bytes, 1e18));
  }

  Duration seconds() const {
    constexpr double ten_years_s = 3e8;  // far from where sums of times would overflow
    const std::chrono::duration<double> span(std::min(number("a positive number", 1e-9), ten_years_s));
    return std::chrono::duration_cast<Duration>(span);
  }

  std::vector<std::string> names(std::string_view expected) const {
    std::vector<std::string> all;
    std::istringstream list(text(expected) + ',');
    for (std::string item; std::getline(list, item, ',');) {
      if (item.empty()) refuse(expected);
      all.push_back(item);
    }
    return all;
  }

  std::vector<double> positive_numbers(std::string_view expected) const {
    std::vector<double> numbers;
    std::istringstream list(text_ + ',');
    for (std::string item; std::getline(list, item, ',');) {
      const auto number = as_number(item);
      if (!number || *number <= 0 || *number > 1e9) refuse(expected);
      numbers.push_back(*number);
    }
    return numbers;
  }

  /// The enumerator whose position is that of the value in `words`.
  template <class Choice>
  Choice choice(std::initializer_list<std::string_view> words) const {
    const auto* found = std::find(words.begin(), words.end(), text_);
    if (found == words.end()) refuse(fmt::format("one of {}", fmt::join(std::span(words), ", ")));
    return static_cast<Choice>(found - words.begin());
  }

 private:
  [[noreturn]] void refuse(std::string_view expected) const {
    throw InputError(fmt::format("--{} must be {}, not '{}'", name_, expected, text_));
  }

  const char* name_;
  const std::string& text_;
};

}  // namespace

std::span<const OptionSpec> option_specs() { return specs; }

Settings settings_from(const Options& options) {
  const Options all = completed(options);
  const auto value = [&](const char* name) { return Value(all, name); };
  Settings settings;
  if (all.contains("processes")) settings.processes = value("processes").count(max_processes);
  if (all.contains("threads")) settings.engine.threads = value("threads").count(max_threads);
  if (all.contains("duration")) settings.duration_ms = value("duration").number("a time of 0 ms or more", 0);
  settings.engine.compression = value("compression").choice<Compression>({"auto", "on", "off"});
  const auto sharing = value("sharing").choice<Sharing>({"auto", "by-target", "by-source", "by-block"});
  settings.engine.always_blocks = value("sharing").is("by-block");
  if (!settings.engine.always_blocks) settings.engine.sharing = sharing;
  settings.engine.audit = value("audit").choice<bool>({"off", "on"});
  if (!value("trace").is("off")) settings.traced_intervals = value("trace").count(most_traced_intervals);
  settings.routing = value("routing").choice<Routing>({"auto", "direct", "routed"});
  if (const Value every = value("checkpoint-every"); every.is("never")) {
    settings.checkpoint_when = CheckpointPolicy::When::never;
  } else if (!every.is("auto")) {
    settings.checkpoint_when = CheckpointPolicy::When::periodic;
    settings.checkpoint_every_ms = every.number("auto, never or a positive time in ms", 1e-9);
  }
  if (const Value every = value("keep-every"); !every.is("never")) {
    settings.keep_every_ms = every.number("never or a positive time in ms", 1e-9);
    if (settings.checkpoint_when == CheckpointPolicy::When::never)
      throw InputError("--checkpoint-every never saves nothing to keep; give --keep-every never with it");
  }
  if (const Value every = value("weights-every"); every.is("checkpoint")) {
    settings.weights = CheckpointPolicy::Replayable::copied;
  } else if (const auto checkpoints = every.count_of("checkpoints", slice_count)) {
    settings.weights = CheckpointPolicy::Replayable::replayed;
    settings.checkpoints_per_cycle = *checkpoints;
  } else if (!every.is("auto")) {
    settings.weights = CheckpointPolicy::Replayable::replayed;
    settings.weights_every_ms =
        every.number("auto, checkpoint, 1checkpoints to 64checkpoints, or a positive time in ms", 1e-9);
  }
  value("recover-within").number("a time of 60 s or more", 60);
  settings.recover_within = value("recover-within").seconds();
  if (!value("disk-budget").is("none")) settings.disk_budget = value("disk-budget").bytes();
  if (!value("racks").is("none")) settings.racks = value("racks").names("none, or names with commas between");
  if (const Value above = value("stop-above"); !above.is("never"))
    settings.stop_above_hz = above.number("never or a positive rate in Hz", 1e-9);
  settings.balances = value("shares").is("auto");
  if (!settings.balances && !value("shares").is("equal")) {
    settings.engine.shares =
        value("shares").positive_numbers("auto, equal, or positive numbers with commas between");
    if (all.contains("processes") && settings.engine.shares.size() != settings.processes) {
      throw InputError(fmt::format("--shares needs one number for each of the {} processes, but has {}",
                                   settings.processes, settings.engine.shares.size()));
    }
  }
  if (!value("workers").is("auto")) settings.workers = value("workers").count(max_threads);
  settings.timeout = value("timeout").seconds();
  settings.progress_timeout = value("progress-timeout").seconds();
  if (!value("spares").is("0")) settings.spares = value("spares").count(max_processes);
  if (!value("witness").is("auto")) settings.witness = value("witness").text("auto, a folder or an address");
  if (!value("evict-after").is("never")) {
    settings.evict_after = value("evict-after").seconds();
    // The clock that gives up runs until a leader is found, and a minority must outwait the others' eviction.
    const Duration least = *settings.evict_after + std::chrono::seconds(5);
    settings.timeout = std::max(settings.timeout, least);
    settings.progress_timeout = std::max(settings.progress_timeout, least);
  }
  return settings;
}

std::string words_for(const Options& options) {
  std::string words;
  for (const OptionSpec& spec : specs) {
    const auto given = options.find(spec.name);
    if (given == options.end()) continue;
    words += fmt::format(" --{}", spec.name);
    if (spec.value_name != nullptr) words += fmt::format(" {}", shell_word(given->second));
    if (spec.value_name == nullptr && given->second != "on")
      words += fmt::format("={}", shell_word(given->second));
  }
  return words;
}

Options normalised(Options options) {
  if (const std::string witness = settings_from(options).witness;
      !witness.empty() && witness.find("://") == std::string::npos) {
    options["witness"] = plain_absolute(witness);
    settings_from(options);  // with the name of the working folder
  }
  for (auto& [name, text] : options) {
    if (const auto number = as_number(text)) text = number_text(*number);
  }
  return options;
}

Options changed(const Options& base, Options changes) {
  const auto processes = changes.find("processes");
  if (processes != changes.end() && base.contains("processes") && base.at("processes") != processes->second &&
      base.contains("shares") && base.at("shares") != "auto") {
    changes.emplace("shares", "equal");  // the old ones were for other processes
  }
  changes.insert(base.begin(), base.end());
  return changes;
}

Options completed(Options options) {
  for (const OptionSpec& spec : specs) {
    if (spec.fallback != nullptr) options.emplace(spec.name, spec.fallback);
  }
  return options;
}

Options common_part(Options options) {
  for (const OptionSpec& spec : specs) {
    if (spec.per_machine) options.erase(spec.name);
  }
  return options;
}

Options own_part(Options options) {
  for (const auto& [name, text] : common_part(options)) options.erase(name);
  return options;
}

std::string disagreement(const Options& wanted, const Options& theirs, std::string_view here,
                         std::string_view there) {
  std::vector<std::string> differences;
  for (const auto& [name, text] : common_part(wanted)) {
    const auto other = theirs.find(name);
    if (other == theirs.end() || other->second == text) continue;
    differences.push_back(fmt::format("--{} is {} {} and {} {}", name, text, here, other->second, there));
  }
  return fmt::to_string(fmt::join(differences, ", "));
}

std::string number_text(double number) { return fmt::format("{:.15g}", number); }

CheckpointPolicy checkpoint_policy(const Settings& settings, double step_ms) {
  const auto steps = [&](double ms) {
    return static_cast<Step>(std::clamp<double>(std::ceil(ms / step_ms - 1e-6), 1, max_step));
  };
  return {settings.checkpoint_when,
          steps(settings.checkpoint_every_ms),
          settings.weights,
          settings.weights_every_ms > 0 ? steps(settings.weights_every_ms) : 0,
          0,
          settings.checkpoints_per_cycle,
          settings.keep_every_ms > 0 ? steps(settings.keep_every_ms) : 0,
          settings.recover_within,
          settings.evict_after.has_value()};
}

}  // namespace spikemux::launch
