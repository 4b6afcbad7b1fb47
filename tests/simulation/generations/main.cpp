// Runs seeds of the agreement on generations. A single seed is traced.
#include <fmt/ranges.h>

#include <cstdio>
#include <cstdlib>

#include "simulation/generations/story.hpp"
#include "simulation/generations/successions.hpp"

namespace {

using namespace spikemux::simulation;
using spikemux::Machine;

Verdict tell_stories(std::uint64_t seed, Machine more, StackPool& stacks, Detail detail) {
  Verdict all;
  for (MakeStory* make : {story_of_faults, story_of_replacement, story_of_evictions, story_of_giving_up,
                          story_of_two_cuts, story_of_a_silent_witness, story_of_halves, story_of_spares}) {
    Timeline timeline(seed, stacks, detail);
    const Verdict verdict = make(timeline, more)->tell();
    all = {verdict.violation, all.generations_run + verdict.generations_run};
    if (all.violation) break;
  }
  return all;
}

/// False if any history loses steps, or if none would without the witness.
bool play_successions(std::uint64_t seeds, StackPool& stacks) {
  std::vector<std::uint64_t> losses;
  std::uint64_t refusals = 0, prevented = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const Succession played = play_succession(seed, true, stacks, Detail::none);
    if (played.loses_steps) losses.push_back(seed);
    if (!played.is_refused) continue;
    ++refusals;
    prevented += play_succession(seed, false, stacks, Detail::none).loses_steps ? 1 : 0;
  }
  fmt::print("{} of {} seeds failed: {}\n{} meet a refusal, and {} would lose steps without the witness\n",
             losses.size(), seeds, losses, refusals, prevented);
  return losses.empty() && prevented > 0;
}

/// What killed launchers had allocated is never freed.
[[noreturn]] void end(bool has_passed) {
  std::fflush(stdout);
  std::_Exit(has_passed ? 0 : 1);
}

}  // namespace

int main(int count, char** words) {
  if (count != 3 && count != 4) {
    fmt::print(stderr,
               "usage: generation_simulation FIRST_SEED SEEDS [MORE_MACHINES] | large MACHINES | "
               "wide MACHINES [SEEDS] | successions SEEDS | succession SEED\n");
    return 2;
  }
  StackPool stacks;
  if (words[1] == std::string_view("successions")) end(play_successions(std::stoull(words[2]), stacks));
  if (words[1] == std::string_view("succession"))
    end(!play_succession(std::stoull(words[2]), true, stacks, Detail::events).loses_steps);
  const std::string_view kind = words[1];
  const auto make_sized = kind == "large" ? large_story : kind == "wide" ? wide_story : nullptr;
  const std::uint64_t last_number = count == 4 ? std::stoull(words[3]) : 0;
  const std::uint64_t first = make_sized != nullptr ? 1 : std::stoull(words[1]);
  const std::uint64_t seeds =
      make_sized != nullptr ? std::max<std::uint64_t>(last_number, 1) : std::stoull(words[2]);
  const auto tell = [&](std::uint64_t seed) {
    if (make_sized == nullptr)
      return tell_stories(seed, last_number, stacks, seeds == 1 ? Detail::events : Detail::none);
    Timeline timeline(seed, stacks, Detail::none);
    return make_sized(timeline, std::stoul(words[2]))->tell();
  };
  std::uint64_t failures = 0;
  std::uint64_t generations = 0;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    const Verdict verdict = tell(seed);
    generations += verdict.generations_run;
    if (!verdict.violation) continue;
    ++failures;
    fmt::print("seed {}: {}\n", seed, *verdict.violation);
  }
  fmt::print("{} of {} seeds failed; {} new generations ran\n", failures, seeds, generations);
  end(failures == 0);
}
