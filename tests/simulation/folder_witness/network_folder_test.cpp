// Machines race for a witness on a file server, while they sleep, die and get errors.
#include "simulation/folder_witness/network_folder.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/fiber.hpp"

namespace spikemux::simulation {
namespace {

struct Faults {
  NetworkFolder::Rates rates = {};
  unsigned deaths = 0;        // in a thousand requests
  unsigned power_losses = 0;  // the same
};

std::string text_of(const Bytes& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// It watches the server, and judges each answer by the entries that were the head during the call.
class Race {
 public:
  Race(Faults faults, std::uint64_t seed) : faults_(faults), random_(seed) {}

  void run() {
    for (Machine& machine : machines_)
      machine.fiber = std::make_unique<Fiber>(stacks_, [&] { live(machine); });
    const auto is_done = [](const Machine& machine) { return machine.fiber->has_finished(); };
    while (!std::ranges::all_of(machines_, is_done)) {
      Machine& machine = machines_[random_() % machines_.size()];
      for (auto turns = 1 + random_() % (random_() % 4 == 0 ? 150 : 4); turns > 0 && !is_done(machine);
           --turns) {
        machine.fiber->resume();
        watch();
        if (random_() % 1000 < faults_.deaths) machine.is_doomed = true;
        if (random_() % 1000 < faults_.power_losses) lose_power();
      }
    }
    check_the_end();
  }

  int swaps = 0;
  int reads = 0;
  int errors = 0;

 private:
  struct Death {};
  struct Machine {
    std::unique_ptr<Fiber> fiber;
    bool is_doomed = false;
  };

  std::unique_ptr<Witness> open(NetworkFolder::Rates rates, const std::function<void()>& pause) {
    return open_folder_witness("/", 7, std::make_unique<NetworkFolder>(root_, rates, random_(), pause));
  }

  std::shared_ptr<Node> record() const { return root_->find("spikemux-witness-0000000000000007"); }

  std::string head() const {
    if (!record() || record()->names.empty()) return "";
    EXPECT_EQ(record()->names.size(), 1U);
    return record()->names.begin()->first;
  }

  void watch() {
    const std::string version = head();
    if (version.empty() && heads_.size() == 1) return;
    ASSERT_FALSE(version.empty()) << "the record is gone";
    const auto file = record()->find(version)->find(version);
    ASSERT_TRUE(file) << "the content is gone";
    if (version != heads_.back()) {
      EXPECT_EQ(std::ranges::count(heads_, version), 0);
      EXPECT_TRUE(text_of(file->content).starts_with(heads_.back() + " ")) << "a swap from an old version";
      contents_[version] = file->content;
      heads_.push_back(version);
    }
    EXPECT_EQ(file->content, contents_[version]);
  }

  void lose_power() {
    for (Machine& machine : machines_) machine.is_doomed = true;
    root_->lose_power(random_);
    const auto found = std::ranges::find(heads_, head());
    ASSERT_GE(found - heads_.begin(), told_) << "an entry that was told is lost";
    heads_.erase(found + 1, heads_.end());
    watch();
  }

  void tell(const std::string& version, std::ptrdiff_t oldest) {
    const auto found = std::find(heads_.begin() + oldest, heads_.end(), version);
    ASSERT_NE(found, heads_.end()) << "an old answer: '" << version << "'";
    told_ = std::max(told_, found - heads_.begin());
  }

  void read_and_swap(Witness& witness) {
    const std::ptrdiff_t oldest = std::ssize(heads_) - 1;
    const auto entry = witness.read();
    ++reads;
    tell(entry ? entry->version : "", oldest);
    EXPECT_EQ(entry ? entry->content : Bytes(), contents_[entry ? entry->version : ""]);
    std::optional<std::string> from = entry ? std::optional(entry->version) : std::nullopt;
    do {
      const std::string content = fmt::format("{} {}", from.value_or(""), random_());
      from = witness.swap(from, text_bytes(content));
      if (!from) return;
      ++swaps;
      tell(*from, oldest);
      EXPECT_EQ(text_of(contents_[*from]), content);
    } while (random_() % 2 == 0);
  }

  void live(Machine& machine) {
    const auto witness = open(faults_.rates, [&] {
      machine.fiber->suspend();
      if (std::exchange(machine.is_doomed, false)) throw Death();
    });
    for (int round = 0; round < 5; ++round) {
      try {
        read_and_swap(*witness);
      } catch (const WitnessAway&) {
        ++errors;
      } catch (const Death&) {
        continue;
      }
    }
  }

  /// One more swap works, and clears away what the others have left in the record.
  void check_the_end() {
    const auto witness = open({}, [this] { watch(); });
    const int earlier_swaps = swaps;
    read_and_swap(*witness);
    ASSERT_GT(swaps, earlier_swaps);
    EXPECT_EQ(record()->find(head())->names.size(), 2U);
  }

  Faults faults_;
  std::mt19937_64 random_;
  StackPool stacks_;
  std::array<Machine, 3> machines_;
  std::shared_ptr<Node> root_ = std::make_shared<Node>();
  std::vector<std::string> heads_{""};
  std::map<std::string, Bytes> contents_;
  std::ptrdiff_t told_ = 0;
};

/// Returns the share of the calls that ended in WitnessAway.
double race(Faults faults) {
  constexpr int seeds = 500;
  int swaps = 0;
  int reads = 0;
  int errors = 0;
  for (int seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Race race(faults, seed);
    race.run();
    swaps += race.swaps;
    reads += race.reads;
    errors += race.errors;
  }
  EXPECT_GT(swaps, 4 * seeds);
  return static_cast<double>(errors) / reads;
}

TEST(WitnessOnAFileServer, ServesSleepingMachines) { EXPECT_EQ(race({}), 0); }

TEST(WitnessOnAFileServer, SeesThroughCachesAndRepeatedRequests) {
  EXPECT_LT(race({.rates = {.cached = 70, .repeated = 20}}), 0.01);
}

TEST(WitnessOnAFileServer, GivesNoOldAnswerWithCachesThatNeverExpire) { race({.rates = {.cached = 100}}); }

TEST(WitnessOnAFileServer, OutlivesFailedCallsAndDeaths) {
  EXPECT_GT(race({.rates = {.cached = 70, .repeated = 10, .failed = 3}, .deaths = 10}), 0);
}

TEST(WitnessOnAFileServer, KeepsWhatItHasToldThroughPowerLosses) {
  race({.rates = {.failed = 2}, .deaths = 15, .power_losses = 5});
}

}  // namespace
}  // namespace spikemux::simulation
