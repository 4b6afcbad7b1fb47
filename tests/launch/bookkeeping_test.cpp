// Options, the manifest, and small counters.
#include <gmock/gmock.h>

#include <random>

#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/rank/histogram.hpp"
#include "launch/start/launcher/crash_count.hpp"
#include "launch/status/console.hpp"
#include "launch/status/progress.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

TEST(Waits, ForRanksThatOnlyBuildOrFinishAreUsual) {
  using namespace std::chrono_literals;
  const auto wait = [](Step done, Duration waited, bool are_only_slow) {
    return Liveness{.done_step = done, .waiting_for = {1}, .waited = waited, .are_only_slow = are_only_slow};
  };
  EXPECT_TRUE(is_usual_wait(wait(0, 20s, true), State::building, 100));
  EXPECT_TRUE(is_usual_wait(wait(100, 20s, true), State::running, 100));
  EXPECT_FALSE(is_usual_wait(wait(0, 2s, false), State::building, 100));
  EXPECT_FALSE(is_usual_wait(wait(0, 2min, true), State::building, 100));
  EXPECT_FALSE(is_usual_wait(wait(0, 2s, true), State::running, 100));  // for a rank that was restarted
  EXPECT_FALSE(is_usual_wait(wait(50, 2s, true), State::running, 100));
}

TEST(Options, WordsNameTheirEnumerators) {
  const Settings some =
      settings_from({{"compression", "on"}, {"sharing", "by-target"}, {"routing", "direct"}});
  EXPECT_EQ(some.engine.compression, Compression::on);
  EXPECT_EQ(some.engine.sharing, Sharing::by_target);
  EXPECT_EQ(some.routing, Routing::direct);
  const Settings others =
      settings_from({{"compression", "off"}, {"sharing", "by-source"}, {"routing", "routed"}});
  EXPECT_EQ(others.engine.compression, Compression::off);
  EXPECT_EQ(others.engine.sharing, Sharing::by_source);
  EXPECT_EQ(others.routing, Routing::routed);
}

TEST(Options, OnlyWhatAllMustAgreeOnIsADisagreement) {
  const Options theirs = normalised({{"duration", "1000"}, {"threads", "8"}, {"timeout", "5"}});
  EXPECT_EQ(disagreement(normalised({{"duration", "1e3"}, {"timeout", "9"}}), theirs), "");
  EXPECT_EQ(disagreement({{"threads", "4"}}, theirs), "--threads is 4 here and 8 there");
}

TEST(Options, ACheckpointPeriodIsRoundedUpButNotByItsOwnError) {
  const auto period = [](const char* ms) {
    return checkpoint_policy(settings_from({{"checkpoint-every", ms}}), 0.1).period;
  };
  EXPECT_EQ(period("1.5"), 15);
  EXPECT_EQ(period("1.1"), 11);
  EXPECT_EQ(period("0.11"), 2);
  EXPECT_EQ(period("1e300"), max_step);
}

TEST(Manifest, ReadsBackAndRefusesDamage) {
  const Manifest manifest{~0ULL, 3, 42, completed({{"threads", "4"}}), {{"model.toml", 10, 77}}};
  const std::string text = to_text(manifest);
  EXPECT_EQ(manifest_from(text), manifest);
  for (std::size_t size = 0; size < text.size() - 1; ++size) {
    EXPECT_THROW(manifest_from(text.substr(0, size)), FormatError);
  }
  EXPECT_THROW(manifest_from(to_text({1, 1, 1, {}, {{"../elsewhere", 1, 1}}})), FormatError);
}

TEST(Manifest, KeepsWhatAConversionHasFoundOut) {
  const Manifest manifest{.run = 1,
                          .options = completed({}),
                          .names = 2,
                          .salt = 0,
                          .earlier_results = "why",
                          .recordings_unknown_until = 3,
                          .sum_keys = {1, 2, 0x1p100},
                          .copy_digest = 4,
                          .origins_gains = 5};
  EXPECT_EQ(manifest_from(to_text(manifest)), manifest);
}

TEST(Manifest, KeepsTheKeysOfALaterReleaseOrIsRefusedIfItNeedsThem) {
  Json json = parse_checked(to_text({.run = 1, .options = completed({})}), manifest_format);
  json["notes"] = {1, 2};
  Manifest manifest = manifest_from(checked_text(json));
  ++manifest.revision;
  const Json rewritten = parse_checked(to_text(manifest), manifest_format);
  EXPECT_EQ(rewritten.at("notes"), json.at("notes"));
  EXPECT_EQ(rewritten.at("revision"), 1);
  json["needs"] = {"notes"};
  EXPECT_THROW(manifest_from(checked_text(json)), LaterFormat);
}

TEST(Manifest, OfAnEarlierFormatKeepsThatUntilItIsConverted) {
  Manifest manifest = read_manifest(SPIKEMUX_SOURCE_DIR "/tests/data/release-0.5.0/static").value();
  manifest.options["duration"] = "70";
  const Manifest again = manifest_from(to_text(manifest));
  EXPECT_TRUE(again.is_earlier());
  EXPECT_EQ(again.salt, 5);
  EXPECT_EQ(again.options, manifest.options);
}

TEST(Histogram, QuantilesAreWithinOnePercent) {
  std::mt19937_64 random(1);
  std::vector<Duration> all;
  Histogram histogram;
  EXPECT_EQ(histogram.quantile(0.5), Duration(0));
  for (int i = 0; i < 10000; ++i) histogram.add(all.emplace_back(random() >> (1 + random() % 60)));
  std::sort(all.begin(), all.end());
  for (const std::size_t percent : {1, 25, 50, 75, 99, 100}) {
    const auto exact = static_cast<double>(all[percent * 100 - 1].count());
    EXPECT_NEAR(histogram.quantile(percent / 100.0).count(), exact, exact / 100);
  }
  EXPECT_EQ(histogram.max(), all.back());
}

int deaths_until_giving_up(int signal, Step done_per_life, Step saved_per_life) {
  CrashCount count;
  int deaths = 1;
  while (deaths < 1000 && count.note(signal, deaths * done_per_life, deaths * saved_per_life)) ++deaths;
  return deaths;
}

TEST(CrashCount, PatienceDependsOnTheKindOfDeath) {
  EXPECT_EQ(deaths_until_giving_up(SIGSEGV, 0, 0), 3);
  EXPECT_EQ(deaths_until_giving_up(SIGKILL, 0, 0), 11);
  EXPECT_EQ(deaths_until_giving_up(SIGKILL, 15, 0), 30);
  EXPECT_EQ(deaths_until_giving_up(SIGSEGV, 15, 15), 1000);
}

TEST(Console, NamesRanksAndHostsBriefly) {
  const Machines machines = Machines::in_blocks({"a", "b", "c"}, 12);
  EXPECT_EQ(name_ranks(std::vector<Rank>{5}, machines), "rank 5 on b");
  EXPECT_EQ(name_ranks(std::vector<Rank>{0, 1, 2, 9, 11}, machines), "ranks 0-2, 9, 11 on a, c");
  EXPECT_EQ(shell_word("it's here"), "'it'\\''s here'");
}

}  // namespace
}  // namespace spikemux::launch
