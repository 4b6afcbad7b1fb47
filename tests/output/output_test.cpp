// The Python tests read the SONATA and .gdf files with the users' own tools.
#include "simulator/output/output.hpp"

#include "model/loading.hpp"
#include "simulator/output/activity.hpp"

// Fontconfig keeps its configuration to the process's end, behind offsets that the leak checker cannot
// follow.
extern "C" const char* __lsan_default_suppressions() {  // NOLINT(bugprone-reserved-identifier)
  return "leak:libfontconfig";
}

namespace spikemux::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

const std::vector<Spike> few_spikes = {{3, 0}, {3, 11}, {3, 11}, {99, 9}, {1000, 14}};

std::string content_of(const Path& file) {
  std::ifstream stream(file, std::ios::binary);
  return {std::istreambuf_iterator<char>(stream), {}};
}

class OutputTest : public testing::Test {
 protected:
  Path path(const std::string& name) const { return folder_.path() / name; }

  Path make_run(const std::string& name, const std::vector<Spike>& spikes, Step last_step = 1000,
                const std::string& model = two_populations) {
    create_directories(path(name) / "model");
    write_file(path(name) / "model" / "model.toml", model);
    const auto disk = make_system_disk();
    RecordWriter writer(*disk, path(name));
    writer.add(spikes);
    writer.finish(last_step);
    return path(name);
  }

  std::string exported(const Path& run, SpikeFormat format, const SpikeFilter& filter = {}) {
    export_spikes(run, format, filter, path("out"));
    return content_of(path("out"));
  }

  /// Every neuron fires in every step, which takes several of the record's batches.
  static std::vector<Spike> dense_spikes(Step steps) {
    std::vector<Spike> spikes;
    for (Step step = 1; step <= steps; ++step) {
      for (SourceId neuron = 0; neuron < 15; ++neuron) spikes.push_back({step, neuron});
    }
    return spikes;
  }

 private:
  test::Scratch folder_;
};

TEST_F(OutputTest, TextFormatsAreAsDocumented) {
  const Path run = make_run("run", few_spikes);
  const std::string times = "1\t0.300\n12\t0.300\n12\t0.300\n10\t9.900\n15\t100.000\n";
  EXPECT_EQ(exported(run, SpikeFormat::text), "1 3\n12 3\n12 3\n10 99\n15 1000\n");
  EXPECT_EQ(exported(run, SpikeFormat::gdf), times);
  EXPECT_THAT(exported(run, SpikeFormat::nest),
              testing::MatchesRegex("# NEST version: [^\n]*\n# Recording[^\n]*\nsender\ttime_ms\n" + times));
}

TEST_F(OutputTest, ASecondPassNeverReadsTheNextRunOfTheFoldersName) {
  Selection selection(make_run("run", few_spikes), {});
  rename(path("run"), path("old"));
  make_run("run", dense_spikes(25));
  EXPECT_THROW(selection.rewind(), Error);
}

TEST_F(OutputTest, FiltersIncludeBothEnds) {
  const Path run = make_run("run", few_spikes);
  EXPECT_EQ(exported(run, SpikeFormat::text, {.population = "E"}), "1 3\n10 99\n");
  EXPECT_EQ(exported(run, SpikeFormat::text, {.from_ms = 9.9, .to_ms = 100}), "10 99\n15 1000\n");
  EXPECT_EQ(exported(run, SpikeFormat::text, {.from_ms = 0.31, .to_ms = 99.99}), "10 99\n");
  EXPECT_EQ(exported(run, SpikeFormat::text, {.from_ms = 0.31, .to_ms = 0.32}), "");
  EXPECT_EQ(exported(run, SpikeFormat::text, {.from_ms = 1e300}), "");
  const Path dense = make_run("dense", dense_spikes(30'000), 30'000);
  EXPECT_EQ(exported(dense, SpikeFormat::text, {"P", 2500, 2500}),
            "11 25000\n12 25000\n13 25000\n14 25000\n15 25000\n");
}

TEST_F(OutputTest, BadRequestsAreRefusedAndLeaveNoFile) {
  const Path run = make_run("run", few_spikes);
  const auto refusal = [&](const Path& folder, const SpikeFilter& filter) {
    return refusal_of([&] { exported(folder, SpikeFormat::text, filter); });
  };
  EXPECT_THAT(refusal(path("none"), {}), HasSubstr("holds no run"));
  EXPECT_THAT(refusal(run, {.population = "e"}), HasSubstr("did you mean 'E'?"));
  EXPECT_THAT(refusal(run, {.from_ms = 2, .to_ms = 1}), HasSubstr("--to must be"));
  EXPECT_THAT(refusal(run, {.from_ms = std::nan("")}), HasSubstr("--from must be"));
  EXPECT_THAT(refusal_of([&] { export_spikes(run, SpikeFormat::sonata, {}, ""); }), HasSubstr("SONATA"));
  EXPECT_THAT(refusal_of([&] { plot_run(run, {}, path("out.jpg")); }), HasSubstr(".svg, .png or .pdf"));
  EXPECT_THAT(refusal_of([&] { plot_run(run, {}, path("no/out.svg")); }), HasSubstr("No such file"));
  EXPECT_FALSE(exists(path("out")));
}

TEST_F(OutputTest, AFullDiskIsAnError) {
  EXPECT_THROW(export_spikes(make_run("run", few_spikes), SpikeFormat::text, {}, "/dev/full"), Error);
}

TEST_F(OutputTest, AFailedExportKeepsTheEarlierFile) {
  write_file(path("w.csv"), "earlier");
  EXPECT_THROW(export_weights(Model(), 0, WeightFormat::csv, path("w.csv"),
                              [](const WeightRow&) { throw Error("damaged"); }),
               Error);
  EXPECT_EQ(content_of(path("w.csv")), "earlier");
  EXPECT_TRUE(test::files_in(path(""), ".part").empty());
}

TEST_F(OutputTest, APrivateFileStaysPrivate) {
  constexpr auto only_owner = std::filesystem::perms::owner_read | std::filesystem::perms::owner_write;
  write_file(path("out"), "earlier");
  permissions(path("out"), only_owner);
  EXPECT_THAT(exported(make_run("run", few_spikes), SpikeFormat::text), StartsWith("1 3"));
  EXPECT_EQ(status(path("out")).permissions(), only_owner);
}

TEST_F(OutputTest, WeightsAreAnEdgeFileWithEveryDigit) {
  export_weights(Model(), 0, WeightFormat::csv, path("w.csv"),
                 [](const WeightRow& row) { row(0, 14, 0, 1.0 / 3, 3); });
  EXPECT_EQ(content_of(path("w.csv")), "source,target,weight,delay\n1,15,0.3333333333333333,0.3\n");
}

TEST_F(OutputTest, CompareNamesTheFirstDifference) {
  std::vector<Spike> spikes = dense_spikes(30'000);
  const Path whole = make_run("whole", spikes, 30'000);
  EXPECT_TRUE(compare_runs(whole, make_run("same", spikes, 30'000)).equal);

  const Comparison longer = compare_runs(whole, make_run("longer", spikes, 30'001));
  EXPECT_FALSE(longer.equal);
  EXPECT_THAT(longer.summary, HasSubstr("longer ends at step 30001"));
  EXPECT_THAT(compare_runs(make_run("shorter", dense_spikes(7), 7), whole).summary,
              HasSubstr("all 105 spikes are equal, and then neuron 1 fires at step 8"));

  for (const std::size_t lost : {spikes.size() - 1, std::size_t{300'000}}) {
    const Spike spike = spikes[lost];
    spikes.erase(spikes.begin() + static_cast<std::ptrdiff_t>(lost));
    const Path damaged = make_run(std::to_string(lost), spikes, 30'000);
    const Comparison comparison = compare_runs(damaged, whole);
    EXPECT_FALSE(comparison.equal);
    EXPECT_THAT(comparison.summary,
                HasSubstr("at spike " + std::to_string(lost + 1) + ": neuron " +
                          std::to_string(spike.source + 1) + " fires at step " + std::to_string(spike.step)));
    EXPECT_THAT(comparison.summary, testing::EndsWith("not in " + damaged.string()));
    EXPECT_EQ(compare_runs(whole, damaged).summary, comparison.summary);
  }
}

TEST_F(OutputTest, RatesAreRightInAShortLastBin) {
  Selection selection(make_run("run", dense_spikes(25), 25), {});
  const PlottedActivity activity = measure_activity(selection);
  EXPECT_EQ(activity.spikes, 375U);
  const auto every_step = testing::DoubleEq(10'000);
  EXPECT_THAT(activity.populations[1].rate_hz, ElementsAre(every_step, every_step, every_step));
  EXPECT_THAT(activity.populations[1].mean_rate_hz, every_step);
}

TEST_F(OutputTest, ThePlotShowsNamesAsTextAndWhereTheTimeWent) {
  const Path run =
      make_run("run", few_spikes, 1000,
               two_populations + "[[population]]\nname = '<b>&{}'\nsize = 1\nmodel = 'parrot_neuron'");
  write_file(run / "report.json", R"({"real_time_factor": 2.5, "phase_s": {"deliver": 0.125}})");
  plot_run(run, {}, path("plot.svg"));
  EXPECT_THAT(content_of(path("plot.svg")), HasSubstr(">&lt;b&gt;&amp;{}</text>"));
  EXPECT_THAT(content_of(path("plot.svg")), HasSubstr(">0.125 s</text>"));
#ifdef SPIKEMUX_HAS_CAIRO
  plot_run(run, {}, path("plot.PNG"));
  plot_run(run, {}, path("plot.pdf"));
  EXPECT_THAT(content_of(path("plot.PNG")), StartsWith("\x89PNG"));
  EXPECT_THAT(content_of(path("plot.pdf")), StartsWith("%PDF"));
#else
  EXPECT_THAT(refusal_of([&] { plot_run(run, {}, path("plot.png")); }), StartsWith("PNG and PDF need cairo"));
#endif
}

TEST_F(OutputTest, PlotsTheReferenceWhoseReportHasNoPhases) {
  const Path run = make_run("run", few_spikes, 1000);
  write_file(run / "report.json", R"({"build_s": 0.5, "simulate_s": 0.125})");
  plot_run(run, {}, path("plot.svg"));
  EXPECT_THAT(content_of(path("plot.svg")), HasSubstr(">0.125 s</text>"));
}

TEST_F(OutputTest, ThePlotOfASilentOrADenseRunIsSmall) {
  for (const Step steps : {0, 30'000}) {
    plot_run(make_run(std::to_string(steps), dense_spikes(steps), 30'000), {}, path("plot.svg"));
    EXPECT_LT(file_size(path("plot.svg")), 50'000U);
    EXPECT_THAT(content_of(path("plot.svg")), testing::Not(HasSubstr("nan")));
  }
}

}  // namespace
}  // namespace spikemux::sim
