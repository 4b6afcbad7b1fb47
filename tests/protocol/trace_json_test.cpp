#include "exchange/group/trace_json.hpp"

#include <gmock/gmock.h>

namespace spikemux {
namespace {

using enum Trace::Kind;
using testing::HasSubstr;
using testing::Not;

TEST(TraceJson, ShowsNoFrameComingBeforeItsSending) {
  // Rank 0's clock is behind, and rank 1's further still. Rank 2 sends to 0, which relays to 1.
  const std::string json = trace_json({{{0, begin, 5}, {7000, received, 2}, {7100, sent, 1}},
                                       {{0, begin, 5}, {6000, received, 0}},
                                       {{0, begin, 5}, {9000, sent, 0}}},
                                      Machines::in_blocks({"a"}, 3));
  EXPECT_THAT(json, HasSubstr(R"("name":"to rank 0","ts":0.000,"dur":9.000)"));
  EXPECT_THAT(json, HasSubstr(R"("name":"from rank 2","ts":0.000,"dur":9.004)"));
  EXPECT_THAT(json, HasSubstr(R"("name":"to rank 1","ts":9.004,"dur":0.004)"));
  EXPECT_THAT(json, HasSubstr(R"("name":"from rank 0","ts":0.000,"dur":9.012)"));
}

TEST(TraceJson, PairsTheFramesOfARepeatedStepFromTheEnd) {
  const std::string json =
      trace_json({{{0, begin, 5}, {1000, received, 1}, {8000, begin, 5}, {9500, received, 1}},
                  {{8000, begin, 5}, {9000, sent, 0}}},
                 Machines::in_blocks({"a"}, 2));
  EXPECT_THAT(json, HasSubstr(R"("ts":8.998,"id":1})"));
  EXPECT_THAT(json, HasSubstr(R"("ts":9.498,"id":1})"));
  EXPECT_THAT(json, Not(HasSubstr(R"("ts":0.998)")));
}

}  // namespace
}  // namespace spikemux
