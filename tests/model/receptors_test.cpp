#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <fstream>

#include "dynamics/models.hpp"
#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;

const std::string neurons = population("before", 2, "iaf_psc_exp") +
                            population("ported", 2, "iaf_psc_exp_multisynapse", "tau_syn = [1, [2, 3], 4]") +
                            population("after", 2, "izhikevich");

void expect_refused(const std::string& tables, const std::string& cause) {
  EXPECT_THAT([&] { model_of(tables); }, testing::ThrowsMessage<InputError>(HasSubstr(cause))) << tables;
}

TEST(Receptors, AreAsManyAsTheListsEntries) {
  EXPECT_EQ(model_of(neurons).populations[1].ports, 3U);
  EXPECT_EQ(model_of(population("a", 3, "iaf_psc_alpha_multisynapse")).populations[0].ports, 1U);
  const auto with_taus = [](const std::string& taus) {
    return population("a", 2, "iaf_psc_alpha_multisynapse", "tau_syn = " + taus);
  };
  const auto list_of = [](int size) { return fmt::format("[{}]", fmt::join(std::vector(size, 1), ",")); };
  EXPECT_EQ(model_of(with_taus(list_of(255))).populations[0].shape().recordables().back()->name, "I_syn_255");
  expect_refused(with_taus(list_of(256)), "1 to 255 ports");
  expect_refused(with_taus("[]"), "1 to 255 ports");
  expect_refused(with_taus("2"), "an entry for each port");
  expect_refused(with_taus("[2, 0]"), "above 0");
  expect_refused(with_taus("[[1, 2, 3]]"), "has 2 neurons");
  expect_refused(
      neurons +
          "[[recorder]]\nname = 'r'\nmodel = 'multimeter'\ntarget = 'ported'\nrecord_from = ['I_syn_4']",
      "I_syn_4");
}

TEST(Receptors, MustBeAmongTheTargets) {
  for (const char* key : {"", "receptor_type = 0", "receptor_type = 4"}) {
    expect_refused(neurons + all_to_all("after", "ported", "1", key), "needs a receptor_type from 1 to 3");
    expect_refused(neurons + poisson("ported", 1, key), "needs a receptor_type from 1 to 3");
  }
  expect_refused(neurons + all_to_all("ported", "after", "1", "receptor_type = 1"), "has no ports");
  expect_refused(neurons + generator("before", "1", "receptor_type = 1"), "has no ports");
  expect_refused(neurons + stimulus("dc_generator", "ported", "receptor_type = 1"), "0 for a current");
  model_of(neurons + stimulus("dc_generator", "ported", ""));
}

TEST(Receptors, OfAnEdgeFileMustSuitEachRow) {
  const test::Scratch folder;
  const auto with_rows = [&](std::string_view rows, int receptor) {
    std::ofstream(folder.path() / "rows.csv") << "source,target,weight,delay\n" << rows;
    return neurons + fmt::format("[[projection]]\nrule = 'from_file'\nfile = '{}'\nreceptor_type = {}\n",
                                 (folder.path() / "rows.csv").string(), receptor);
  };
  model_of(with_rows("1,2,1,1\n1,5,1,1\n", 0));
  model_of(with_rows("1,3,1,1\n1,4,1,1\n", 3));
  expect_refused(with_rows("1,2,1,1\n1,3,0,1\n", 0), "needs a receptor_type");
  expect_refused(with_rows("1,3,1,1\n1,5,0,1\n", 3), "has no ports");
}

TEST(Receptors, CountInTheDigestWhereThereAreAny) {
  const auto digest_with = [](const char* target, const char* projection, const char* stimulus) {
    return model_of(neurons + all_to_all("after", target, "1", projection) + poisson(target, 1, stimulus))
        .digest;
  };
  const char *none = "receptor_type = 0", *first = "receptor_type = 1", *second = "receptor_type = 2";
  EXPECT_EQ(digest_with("before", "", ""), digest_with("before", none, none));
  EXPECT_NE(digest_with("ported", first, first), digest_with("ported", second, first));
  EXPECT_NE(digest_with("ported", first, first), digest_with("ported", first, second));
  EXPECT_NE(model_of(population("a", 1, "iaf_psc_exp_multisynapse", "tau_syn = [1, 2]")).digest,
            model_of(population("a", 1, "iaf_psc_exp_multisynapse", "tau_syn = [2, 1]")).digest);
}

}  // namespace
}  // namespace spikemux::sim
